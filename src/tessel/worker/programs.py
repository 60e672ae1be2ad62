"""A task function in a worker, with the globals and class attributes that it had in the script.

The worker's copies of the user's modules start empty, and hold only the running program's places,
so a task can never see a value that was meant for another.
"""

import functools
import linecache
import os
import sys
from collections.abc import Callable, Iterator
from types import FunctionType, ModuleType
from typing import Any

from tessel.ambient.state import limit_numba_threads
from tessel.cpython.bytecode import summarize
from tessel.protocol.work import Kind
from tessel.values import allocation, caches, codec, definitions, literals, places, setup, variants
from tessel.values.catalog import Body, Namespace, catalog
from tessel.values.definitions import ABSENT
from tessel.values.imports import Finder
from tessel.values.kinds import load_code
from tessel.values.modules import add_library_folders
from tessel.values.snapshot import changed_read
from tessel.worker import unbound
from tessel.worker.late_writes import LATE_WRITES
from tessel.worker.nested.entrances import Entrance

_SIGNS_OF_PROPERTIES = b"cached_property", b"__getstate__", b"__reduce"
#: For each of the user's `lru_cache` functions, what its globals were while it was filled.
_filled_under: dict[Any, tuple[int, bytes]] = {}


class Program:
    """Use `bind`, then fill the `dynamic` places, then `settle` unless it is `ready`."""

    def __init__(self, kind: Kind, finder: Finder) -> None:
        self._code = code = load_code(kind.code)
        self.name, self.cores, self._digest = kind.name, kind.cores, kind.digest
        self.results, self.split, self.state = code.results, code.split, code.state
        self.compared, self.unnamed = code.compared, code.unnamed or {}
        #: Its functions and constants, in which each name follows its length.
        self.encoded = b"".join([*code.recipes.values(), *filter(None, code.static.values())])
        self.ready = False
        self.function: Any = None
        #: A fast test that every static place holds its value, and that there are no new ones.
        self.intact: Callable[[], bool] = lambda: False
        self._static: list[tuple[Any, str, Any]] = []
        self._globals: list[tuple[dict[str, Any], str, Any]] = []
        self._is_parallel = False
        finder.files |= code.files
        for file, lines in code.sources.items():
            linecache.cache[file] = 0, None, lines, file
        add_library_folders(code.library_folders)
        os.environ.update((code.variables or {}) | allocation.own_devices)
        variants.task_bodies.update(code.tasks)
        for library in code.libraries:
            setup.import_quietly(library)
        catalog.recipes |= {k: functools.partial(_build, data) for k, data in code.recipes.items()}
        self._owners = {key: catalog.get(key) for key in code.recipes if key not in code.compiled}
        for owner in self._owners.values() if code.tasks else ():  # Some were built earlier.
            if type(owner) is FunctionType:
                definitions.give_options(owner)
        #: By the key of its body: each task that this one may call.
        self.entrances = {key: Entrance(key, each) for key, each in (code.callees or {}).items()}
        self._names = {*code.static, *code.dynamic}
        self.has_finalizers = any(name == "__del__" for _, name in self._names)
        #: Whether its objects may have cached properties, or lazy attributes.
        self.has_properties = any(map(self.encoded.__contains__, _SIGNS_OF_PROPERTIES))
        self.has_memory_limit = bool(kind.memory)
        self.dynamic: list[places.Place] = [(catalog.get(key), name) for key, name in code.dynamic]
        self.dynamic_keys = code.dynamic
        self.caches = [o for o in self._owners.values() if type(o) is functools._lru_cache_wrapper]
        # Numba compiles a function with a signature at once, so all its globals must be there.
        self._late: list[tuple[str, str, bytes]] = []
        # Plain references come first, since building a value such as a set may run methods.
        for (key, name), data in sorted(code.static.items(), key=_needs_code):
            if data is not None and any(late.encode() in data for late in code.compiled):
                self._late.append((key, name, data))
            else:
                self._add(key, name, data)
        others = [place[:2] for place in self._static if type(place[0]) is not Namespace]
        self._others_hold = places.make_guard(others, ())
        setup.require_same_packages()

    @functools.cached_property
    def names(self) -> bytes:
        """Has every name that its code uses, and not the rest of its files' text."""
        return b"".join(filter(None, [*self._code.recipes.values(), *self._code.static.values()]))

    @functools.cached_property
    def constants(self) -> list[Any]:
        """The strings, tuples and dates in its code and its static places."""
        bodies = (each.running for each in self._owners.values() if type(each) is Body)
        in_code = (each for code in bodies for each in literals.constants(code))
        return literals.followed([*in_code, *(place[2] for place in self._static)])

    @functools.cached_property
    def words(self) -> frozenset[str]:
        """The names and strings in its code."""
        bodies = (each for each in self._owners.values() if type(each) is Body)
        return frozenset().union(*(summarize(body.code).words for body in bodies))

    def values(self) -> list[Any]:
        """Return what its places hold now, and the libraries that it imports."""
        held = (definitions.read(*place[:2]) for place in (*self._static, *self.dynamic))
        return [*held, *map(sys.modules.get, self._code.libraries)]

    def bind(self) -> None:
        """Fill the static places."""
        for names, name, value in self._globals:
            names[name] = value
        for name, lacking in self.unnamed.items():
            if module := sys.modules.get(name):
                (unbound.hear_misses if lacking else unbound.stop_hearing)(vars(module))
        if not self._others_hold():
            self._write_static()
        self.ready = False

    def unbind(self) -> None:
        for owner, name, *_ in (*self._static, *self.dynamic) if LATE_WRITES.has_threads else ():
            if type(owner) is Namespace and name in owner.names:
                LATE_WRITES.before_unbinding(owner.names, name)
        for names, name, _ in self._globals:
            names.pop(name, None)
        self.unbind_dynamic()

    def unbind_dynamic(self) -> None:
        for owner, name in self.dynamic:
            if not definitions.is_field(owner, name):
                definitions.write(owner, name, ABSENT)

    def settle(self) -> None:
        """Remove what other programs or a failed task left, and finish loading."""
        if not self.intact():
            while self._late:  # Callees were found after their callers, and must compile first.
                self._add(*self._late[-1])
                self._late.pop()
            self._write_static()
            for owner, name in list(self._strays()):
                definitions.write(owner, name, ABSENT)
            self._guard()
            self.function = self._code.function and catalog.get(self._code.function)
            compiled = map(catalog.get, self._code.compiled)
            self._is_parallel = any(
                getattr(f, "targetoptions", {}).get("parallel") for f in compiled
            )
        if self._is_parallel:
            limit_numba_threads(self.cores)
        self.ready = True

    def clear_stale_caches(self, dynamic_values: bytes, spared: set[str]) -> None:
        """Empty the user's `lru_cache`s if a global that they may have read is not the same."""
        for cache in self.caches:
            if _filled_under.get(cache) != (self._digest, dynamic_values):
                _filled_under[cache] = self._digest, dynamic_values
                if not spared or caches.holder_of(cache) not in spared:
                    caches.load(cache, None)

    def verify(self) -> None:
        """After `intact` has failed, raise TaskMisuse unless only Python's own caches changed."""
        rebound = (p[:2] for p in self._static if definitions.read(p[0], p[1]) is not p[2])
        for place in *rebound, *self._strays():
            raise changed_read(places.describe(*place), "", is_argument=False)
        self._guard()

    def _strays(self) -> Iterator[places.Place]:
        for key, owner in self._owners.items():
            for name in definitions.place_names(owner):
                imported = type(definitions.read(owner, name)) is ModuleType
                if (key, name) not in self._names and not name.startswith("__") and not imported:
                    yield owner, name

    def _guard(self) -> None:
        tables = [definitions.table(o) for o in self._owners.values() if definitions.has_table(o)]
        self.intact = places.make_guard([place[:2] for place in self._static], tables)

    def _write_static(self) -> None:
        for place in self._static:
            definitions.write(*place)

    def _add(self, key: str, name: str, data: bytes | None) -> None:
        owner, value = catalog.get(key), ABSENT if data is None else _static_value(key, name, data)
        if type(value) is Body:
            entrance = self.entrances.get(catalog.keys.get(id(value), ""))
            value = entrance.code if entrance else value.running
        definitions.write(owner, name, value)
        self._static.append((owner, name, value))
        if type(owner) is Namespace and value is not ABSENT:
            self._globals.append((owner.names, name, value))


def _needs_code(item: tuple[Any, bytes | None]) -> bool:
    return item[1] is not None and not codec.is_reference(item[1])


def _build(data: bytes) -> Any:
    return codec.decode(data)[0]


@functools.cache
def _static_value(key: str, name: str, data: bytes) -> Any:
    """Decode a place's value once, so that programs which share it need not rebind it."""
    return _build(data)
