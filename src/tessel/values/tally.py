"""What a process has put in a cache, and from what, for `script.ambient.fills` to compare."""

import marshal
import time
from typing import Any

from xxhash import xxh3_64_intdigest as hash64

from tessel.values import hooks, made
from tessel.values.nodes import ATOMS
from tessel.values.residue import OBJECT, SERIAL

#: In place of a key's hash, it stands for any entries at all.
ANY = 0
_MOST_ENTRIES = 1024  #: That one task lists for one cache.
#: The script's globals may change between any two fills. Past both, it looks only if it must.
_FREE_LOOKS, _FREE_SECONDS = 32, 0.1
unlisted: set[str] = set()  #: In the script, the caches that have entries which nobody has listed.


def hash_of(name: str) -> int:
    """Return what a key is known by, beside its objects."""
    return hash64((SERIAL.sub("", OBJECT.sub("", name)) if "<" in name else name).encode())


def objects_in(name: str) -> str:
    pattern = OBJECT if "<o" in name else SERIAL
    return "".join(found[0] for found in pattern.finditer(name)) if "<" in name else ""


class Tally:
    """One cache's. A task tells it once, since no task may change what the entries come from."""

    def __init__(self, function: Any) -> None:
        self._function = function
        self._found: dict[tuple[str, str, bool], tuple[int | None, dict[int, int | None]]] = {}
        self._count, self._looks, self._seconds = 0, 0, 0.0

    def note(self, cache: str, name: str, given: list[Any], result: Any, has_opened: bool) -> None:
        """`given` is as for `sources.of`. What a file held is known only by what came of it."""
        self._count += 1
        entries = self._entries(cache, name, given, has_opened)
        if self._count > _MOST_ENTRIES and not has_opened:
            entries[ANY] = None
        elif type(result) in ATOMS:
            entries[hash_of(name)] = hash64(marshal.dumps(result, 2))
        else:
            entries[hash_of(name)] = made.digest(result)

    def note_unseen(self, cache: str, name: str, given: list[Any]) -> None:
        self._entries(cache, name, given, False, must_look=True)[ANY] = None

    def tell(self) -> None:
        found, self._found, self._count = self._found, {}, 0
        for (cache, objects, _), (source, entries) in found.items():
            hooks.tell("made", cache, objects, source, entries, hooks.in_worker)

    def _entries(
        self, cache: str, name: str, given: list[Any], has_opened: bool, *, must_look: bool = False
    ) -> dict[int, int | None]:
        if (key := (cache, objects_in(name), has_opened)) not in self._found:
            began, source = time.thread_time(), None
            is_free = hooks.in_worker or self._looks < _FREE_LOOKS or self._seconds < _FREE_SECONDS
            if not has_opened and (is_free or must_look or cache in unlisted):
                source = made.digest_of_sources(self._function, *given)
                self._looks += 1
                self._seconds += time.thread_time() - began
            self._found[key] = source, {}
        return self._found[key][1]
