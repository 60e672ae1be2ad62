"""Hard links that a task makes between two of its arguments. In a normal run they are two files."""

import os
from collections import defaultdict
from collections.abc import Iterable, Set
from contextlib import suppress
from dataclasses import dataclass, field
from stat import S_ISREG

from tessel.check.findings import Findings
from tessel.trees import tree

Identity = tuple[int, int]  #: Device and inode.


@dataclass
class _Linked:
    place: str  # Of the call.
    contents: tuple[int, int]  # Size and time.
    names: dict[str, str] = field(default_factory=dict)  # With the argument that each lies in.


class Links:
    """Use it where files are not watched."""

    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._linked: dict[Identity, _Linked] = {}
        self._before: dict[Identity, _Linked] = {}

    def before_task(self, arguments: Iterable[str]) -> None:
        self.look()
        self._before = _find("", arguments)

    def after_task(self, arguments: Set[str], written: Set[str]) -> None:
        """`written` has the arguments that it had to make anew."""
        for identity, linked in list(self._linked.items()):
            if (own := set(linked.names.values())) <= arguments and own & written:
                del self._linked[identity]  # If they are still one file, it has linked them again.
                self._before.pop(identity, None)
        self.look()
        for identity, linked in _find(self._findings.place(), arguments).items():
            if identity not in self._before or linked.names != self._before[identity].names:
                linked.names |= self._linked.get(identity, linked).names
                self._linked[identity] = linked

    def look(self) -> None:
        """Tell of each file that has changed while it had both names."""
        for identity, linked in list(self._linked.items()):
            left, contents = {}, linked.contents
            for name, argument in linked.names.items():
                with suppress(OSError):
                    if ((status := os.lstat(name)).st_dev, status.st_ino) == identity:
                        left[argument], contents = name, (status.st_size, status.st_mtime_ns)
            if len(left) > 1 and contents != linked.contents:
                self._findings.fault(
                    f"this call links {' and '.join(sorted(left.values())[:2])}, and one is later"
                    " changed in place. In a normal run they are two files. Make a copy in place of"
                    " the link, or pass the folder that holds both",
                    linked.place,
                )
            linked.contents = contents
            if not left:
                del self._linked[identity]


def _find(place: str, arguments: Iterable[str]) -> dict[Identity, _Linked]:
    """Return the files that have names in more than one of these."""
    found: dict[Identity, _Linked] = defaultdict(lambda: _Linked(place, (0, 0)))
    for argument in arguments:
        for name, status in tree.walk(argument, ()):
            if status.st_nlink > 1 and S_ISREG(status.st_mode):
                linked = found[status.st_dev, status.st_ino]
                linked.contents = status.st_size, status.st_mtime_ns
                linked.names.setdefault(argument + name, argument)
    return {key: each for key, each in found.items() if len(set(each.names.values())) > 1}
