"""What a process has put in a cache, and from what, for `script.ambient.fills` to compare."""

import functools
import marshal
import time
from typing import Any, NamedTuple

from xxhash import xxh3_64_intdigest as hash64

from tessel.values import hooks, made, members, sources
from tessel.values.nodes import ATOMS
from tessel.values.parts import parts
from tessel.values.residue import OBJECT, SERIAL

#: In place of a key's hash, it stands for any entries at all.
ANY = 0
#: An entry's digest has that of its numbers, as they were made, as a multiple of this.
NUMBERS = 2**64
_MOST_ENTRIES = 1024  #: That one task lists for one cache.
#: The script's globals may change between any two fills. Past both, it looks only if it must.
_FREE_LOOKS, _FREE_SECONDS = 32, 0.1
unlisted: set[str] = set()  #: In the script, the caches that have entries which nobody has listed.


class _Fill(NamedTuple):
    key: int
    result: Any
    digest: int | None
    is_repeatable: bool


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
        #: By id, each object in a key, with its name and its entries. See `tell_owners`.
        self._owners: dict[int, tuple[object, str, list[_Fill]]] = {}
        self._count, self._looks, self._seconds = 0, 0, 0.0

    def note(
        self, cache: str, name: str, given: list[Any], result: Any, has_opened: bool, numbers: int
    ) -> None:
        """`given` is as for `sources.of`. What a file held is known only by what came of it."""
        self._count += 1
        entries = self._entries(cache, name, given, has_opened)
        if self._count > _MOST_ENTRIES and not has_opened:
            entries[ANY] = None
        elif type(result) in ATOMS:
            entries[hash_of(name)] = hash64(marshal.dumps(result, 2)) + numbers * NUMBERS
        else:
            digest = made.digest(result)
            entries[hash_of(name)] = digest and digest + numbers * NUMBERS

    def numbers_in(self, result: Any) -> int:
        """Call it as an entry is made, before it is given what tasks have done to it."""
        if self.names_chance and not (isinstance(result, tuple) or any(parts(result))):
            return made.digest(result) or 0  # It is the stamp, and not a timing beside a value.
        return made.digest_of_numbers(result) if self._count < _MOST_ENTRIES else 0

    @functools.cached_property
    def names_chance(self) -> bool:
        return sources.names_chance(self._function)

    def note_unseen(self, cache: str, name: str, given: list[Any]) -> None:
        self._entries(cache, name, given, False, must_look=True)[ANY] = None

    def note_owner(self, owner: object, rest: object, result: Any, *, has_printed: bool) -> None:
        """`rest` is that of the key, or None for any. With no digest, its source stands for it."""
        fills = self._owners.setdefault(id(owner), (owner, hooks.name_of(owner), []))[2]
        if len(fills) > _MOST_ENTRIES and not has_printed:
            return
        key = ANY if rest is None or len(fills) >= _MOST_ENTRIES else made.digest(rest) or ANY
        if key == ANY or (digest := made.digest(result)) is None:
            result, digest = None, made.digest_of_sources(self._function, owner)
        fills.append(_Fill(key, result, digest, not has_printed))

    def tell_owners(self, cache: str, outputs: list[list[Any]] | None) -> set[int]:
        """An object keeps its entries line by line, though here a task's output is a new copy.

        Return the positions of the outputs that hold any. With none yet, all may be written ones.
        """
        owners, self._owners = self._owners, {}
        has_unnamed = hooks.in_worker and not all(name for _, name, _ in owners.values())
        places = {
            id(each): index
            for index, group in enumerate(outputs if outputs and has_unnamed else ())
            for each in members.mutable_objects(group, members.stop_at_pending)
        }
        for key, (owner, name, fills) in owners.items():
            if (where := name or places.get(key, -1 if outputs is None else None)) is not None:
                source = made.digest_of_sources(self._function, owner)
                found = [(e.key, e.digest, e.is_repeatable and _is_as_made(e)) for e in fills]
                hooks.tell("owned", cache, where if hooks.in_worker else owner, source, found)
        return {places[key] for key in owners.keys() & places.keys()}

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


def _is_as_made(fill: _Fill) -> bool:
    return type(fill.result) in ATOMS or made.digest(fill.result) == fill.digest
