"""Whether the libraries that a call has imported found the environment as they do line by line.

There a module is imported once. So the first import in program order has to find the variables of
its call, and any other process's import only has to find the same. See `worker.sightings`.
"""

from collections.abc import Container

from tessel.intercept.variables import PYTHONS
from tessel.values.residue import Settings, Sighting, Touches, differing_keys


class Sightings:
    def __init__(self, set_by_calls: Container[str]) -> None:
        """`set_by_calls` has the keys that calls have left in other ways than by their imports."""
        self._set_by_calls = set_by_calls
        #: By module: the digest of its first, and what earlier calls had left by then.
        self._first: dict[str, tuple[int, Settings]] = {}

    def copy(self) -> "Sightings":
        other = Sightings(self._set_by_calls)
        other._first = self._first.copy()
        return other

    def retire(self, touches: Touches, left: Settings) -> None:
        for module, sighting in touches.sightings.items():
            self._first.setdefault(module, (sighting.digest, left))

    def any_is_stale(self, touches: Touches, left: Settings) -> bool:
        """Say whether the call has to run again. `left` is what it finds line by line."""
        own = (each for each in touches.sightings.items() if not each[1].is_inherited)
        return any(self._missed(*each, left) for each in own) or bool(self.void(touches, left))

    def void(self, touches: Touches, left: Settings) -> dict[int, Sighting]:
        """Return those that a new worker would put right, by name.

        It would not if a variable has changed since the first import. And a module that only lists
        the environment is taken to have no use for what other libraries' imports set.
        """
        found = {}
        for module, sighting in touches.sightings.items():
            missed = self._missed(module, sighting, left)
            keys = {key for key in missed if key in sighting.reads or key in self._set_by_calls}
            then = self._first.get(module, (0, left))[1]
            if keys and keys.isdisjoint(differing_keys(then, left)):
                found[sighting.name_in(module)] = sighting
        return found

    def _missed(self, module: str, sighting: Sighting, left: Settings) -> list[str]:
        if module in self._first and self._first[module][0] == sighting.digest:
            return []
        unlisted = sighting.unlisted
        return [
            key
            for key in differing_keys(sighting.given, left)
            if key in sighting.reads
            or (unlisted is not None and key[0] == PYTHONS and key not in unlisted)
        ]
