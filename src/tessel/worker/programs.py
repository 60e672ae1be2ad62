"""A task function in a worker, with the globals and process state that it had in the script.

The worker's copies of the user's modules start empty. Only the running program's places are bound,
so a task can never see a value that was meant for another.
"""

import functools
import linecache
from collections.abc import Callable
from typing import Any

from tessel.values import codec, definitions, places, setup
from tessel.values.catalog import Body, Namespace, catalog
from tessel.values.definitions import ABSENT
from tessel.values.imports import Finder
from tessel.values.kinds import load_code
from tessel.values.snapshot import changed_read
from tessel.wire.work import Kind

_filled_under: dict[Any, tuple[int, bytes]] = {}


class Program:
    def __init__(self, kind: Kind, finder: Finder) -> None:
        self.name, self.cores = kind.name, kind.cores
        self._code = code = load_code(kind.code)
        self.results, self.split, self.state = code.results, code.split, code.state
        self.function: Any = None
        self.dynamic: list[places.Place] = []
        self.caches: list[Any] = []  #: The user's `lru_cache` functions.
        self._digest = kind.digest
        self._statics_hold: Callable[[], bool] = lambda: False
        finder.files |= code.files
        self.intact: Callable[[], bool] = lambda: True
        self._static: list[tuple[Any, str, Any]] = []
        self._globals: list[tuple[dict[str, Any], str, Any]] = []
        self._late: list[tuple[Any, str, bytes]] = []
        self._tables: list[tuple[Any, set[str]]] = []
        self.ready = self._loaded = False

    def bind(self) -> None:
        """Fill the static places."""
        if not self._loaded:
            self._load()
        for names, name, value in self._globals:
            names[name] = value
        if not self._statics_hold():
            for owner, name, value in self._static:
                definitions.write(owner, name, value)

    def unbind(self) -> None:
        for names, name, _ in self._globals:
            names.pop(name, None)

    def finish_loading(self) -> None:
        """Do what must wait until the dynamic places are filled too."""
        # Numba compiles a function with a signature at once, and needs its callees first.
        while self._late:
            self._add(*self._late[-1])
            self._late.pop()
        if self._code.function is not None:
            self.function = catalog.get(self._code.function)
        made = [catalog.objects.get(key) for key in self._code.recipes]
        self._tables = [(item, set(definitions.table(item))) for item in made]
        self._statics_hold = places.make_guard([place[:2] for place in self._static], ())
        self._guard()
        self.ready = True

    def clear_stale_caches(self, dynamic_values: bytes) -> None:
        """Empty the user's `lru_cache`s if a global that they may have read is not the same."""
        for cache in self.caches:
            if _filled_under.get(cache) != (self._digest, dynamic_values):
                _filled_under[cache] = self._digest, dynamic_values
                cache.cache_clear()

    def verify(self) -> None:
        """After `intact` has failed, raise TaskMisuse unless only Python's own caches changed."""
        for owner, name in self._places():
            if definitions.read(owner, name) is not self._expected[id(owner), name]:
                raise changed_read(places.describe(owner, name), "", is_argument=False)
        for owner, known in self._tables:
            for name in definitions.table(owner).keys() - known:
                if not name.startswith("__") and name != "_inverted_":
                    definitions.write(owner, name, ABSENT)
                    raise changed_read(places.describe(owner, name), "", is_argument=False)
        self._guard()

    def _places(self) -> list[places.Place]:
        return [(catalog.get(key), name) for key, name in self._code.static]

    def _guard(self) -> None:
        tables = [definitions.table(owner) for owner, _ in self._tables]
        self._expected = {(id(p[0]), p[1]): definitions.read(*p) for p in self._places()}
        self.intact = places.make_guard(self._places(), tables)

    def _load(self) -> None:
        code = self._code
        for file, lines in code.sources.items():
            linecache.cache[file] = 0, None, lines, file
        for library in code.libraries:
            setup.import_quietly(library)
        catalog.recipes |= {
            key: functools.partial(_build, data) for key, data in code.recipes.items()
        }
        for key in code.recipes:
            if key not in code.compiled:
                catalog.get(key)
        made = map(catalog.objects.get, code.recipes)
        self.caches = [item for item in made if type(item) is functools._lru_cache_wrapper]
        self.dynamic = [(catalog.get(key), name) for key, name in code.dynamic]
        # Plain references come first, since building a value such as a set may run methods.
        for (key, name), data in sorted(code.static.items(), key=_needs_code):
            if data is not None and any(late.encode() in data for late in code.compiled):
                self._late.append((catalog.get(key), name, data))
            else:
                self._add(catalog.get(key), name, data)
        setup.require_same_packages()
        self._loaded = True

    def _add(self, owner: Any, name: str, data: bytes | None) -> None:
        value = ABSENT if data is None else _static_value(id(owner), name, data)
        if type(value) is Body:
            value = value.code
        definitions.write(owner, name, value)
        if type(owner) is not Namespace:
            self._static.append((owner, name, value))
        elif value is not ABSENT:
            self._globals.append((owner.names, name, value))


def _needs_code(item: tuple[Any, bytes | None]) -> bool:
    return item[1] is not None and not codec.is_reference(item[1])


def _build(data: bytes) -> Any:
    return codec.decode(data)[0]


@functools.cache
def _static_value(owner: int, name: str, data: bytes) -> Any:
    """Decode a place's value once, so that programs which share it need not rebind it."""
    return _build(data)
