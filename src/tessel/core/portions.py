"""Which bases of a large folder a unit needs, if its calls take only some paths in that folder.

Such a folder is stored in `Portions`. The ledger does not have those, so after a resume a reader
gets all of the bases. See `journal/one-file-of-a-folder.md`.
"""

import marshal
from bisect import bisect_right
from collections.abc import Iterator

from tessel.protocol.work import DESCRIPTION, Body, Call, Portions, portion_key
from tessel.trees.descriptions import paths_in


class Needs:
    """One unit's. Its calls are read at most once."""

    def __init__(self, body: Body) -> None:
        self._body = body
        self._parts: dict[int, set[str]] | None = None  # By version. "" is all of it.

    def bases(self, version: int, portions: Portions) -> list[int]:
        """Return the positions of the bases that hold what the calls take from a version."""
        if self._parts is None:
            self._parts = {}
            for call in self._body.calls:
                for each, part in _taken(call):
                    self._parts.setdefault(each, set()).add(part)
        firsts, found = [first for first, _ in portions], set[int]()
        for key in map(portion_key, self._parts.get(version, {""})):
            start, stop = bisect_right(firsts, key), bisect_right(firsts, key + b"\1")
            found.update(base for _, base in portions[max(0, start - 1) : stop])
        return sorted(found)


def _taken(call: Call) -> Iterator[tuple[int, str]]:
    """Yield each input, with the part of it that the call takes. Those of its files come first."""
    fields = marshal.loads(call.arguments)
    description = fields[DESCRIPTION] if type(fields) is list else None
    paths = paths_in(marshal.loads(description)[2]) if description else ()
    parts = (part for *_, sources in paths for part, _ in sources)
    return ((version, next(parts, "")) for version in call.inputs)
