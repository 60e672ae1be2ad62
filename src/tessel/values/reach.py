"""Everything of the user's that a task can reach, found without running it.

A scan starts from a task's function and follows the names in its code: to globals, and on through
functions, classes, closures and the attributes of the user's modules. Each place that it finds is

- *static* if it holds something immutable. Its value is sent once, with the code, and each call
  only checks that the place still holds that very object;
- *dynamic* if it holds something mutable, or has ever been seen to change. Its value is sent with
  each call, like an argument.

A task can also meet code that it does not name, such as the methods of an object that another task
returned. So a task that takes versions reaches the catalog's portable definitions too. They stay
out of its digest where the digest of the task that made the value covers them.

Code that can get hold of a whole namespace reaches all of it. A global that is missed all the same
is absent from the worker, and never stale, so a use of it raises.
"""

import collections
import enum
import functools
import itertools
import linecache
import logging
import re
import sys
import types
from collections.abc import Collection, Iterable
from contextlib import nullcontext
from types import CellType, FunctionType, ModuleType
from typing import Any

import numpy as np

from tessel.cpython.bytecode import Summary, summarize
from tessel.values import (
    annotations,
    caches,
    codec,
    definitions,
    imports,
    literals,
    originals,
    overriding,
    places,
    singletons,
    tuples,
    unnamed,
)
from tessel.values.catalog import Body, Namespace, catalog
from tessel.values.definitions import ABSENT, ANNOTATIONS
from tessel.values.encoder import CONSTANT_TYPES, Refer
from tessel.values.errors import CannotTravel, Unfit, met
from tessel.values.marks import Apply
from tessel.values.modules import find_compiled, is_user_class, is_user_module
from tessel.values.nodes import ATOMS
from tessel.values.reducers import is_compiled_function

PlaceKey = tuple[str, str]  #: The owner's key, and a name.

_STATIC_TYPES = (
    *CONSTANT_TYPES,
    *(
        type,
        FunctionType,
        ModuleType,
        property,
        staticmethod,
        classmethod,
        np.ufunc,
        logging.Logger,
    ),
    *(functools.cached_property, functools.singledispatchmethod, types.DynamicClassAttribute),
    *(types.GenericAlias, types.UnionType, types.MethodDescriptorType, type(np.concatenate)),
    *(types.WrapperDescriptorType, types.EllipsisType, types.NotImplementedType),
    type(vars(collections.namedtuple("Pair", "first"))["first"]),
)
#: Tables and caches that Python's own class and function builders make, and no script changes.
_BOOKKEEPING = ("__dataclass", "__annotations", "__pydantic", "__attrs", "__protocol", "__signa")
_BOOKKEEPING += ("_member_", "_value2member", "_unhashable_", "_hashable_", "_field_defaults")  # type: ignore[assignment]
#: Constants beyond this travel as values, since all of a task's code must fit in one message.
_MAX_STATIC_BYTES = 200 * 2**20
_PRIVATE_CELLS = {"repr_running", "cache_token"}
_ANY_GLOBAL = {"globals", "eval", "exec"}
_ANY_NAMESPACE = {"__globals__", "f_globals"}
_ANY_ATTRIBUTE = {"getattr", "hasattr", "vars", "dir", "__dict__", "attrgetter", "getmembers"}
_ANY_ANNOTATION = {"signature", "get_type_hints", "get_annotations", ANNOTATIONS}
#: Code that may build objects of any class from a file.
_ANY_CLASS = {"pickle", "cloudpickle", "dill", "joblib", "shelve", "read_pickle", "allow_pickle"}
_ANY_CLASS |= {"weights_only"}

_first_values: dict[PlaceKey, Any] = {}
_compiled_with: dict[PlaceKey, str] = {}
_encoded: dict[PlaceKey, tuple[Any, tuple[bytes, list[str]]]] = {}
_changing: set[PlaceKey] = set()
_stranded: dict[PlaceKey, tuple[Any, str]] = {}


class Reach:
    def __init__(
        self, roots: Iterable[str], refer: Refer, *, portable: bool, held: Collection[str] = ()
    ) -> None:
        """`held` has the tracked definitions that the task's inputs may hold."""
        self.recipes: dict[str, bytes] = {}
        self.static: dict[PlaceKey, bytes | None] = {}  #: None: the place is empty.
        self.dynamic: dict[PlaceKey, places.Place] = {}
        self.sources: dict[str, list[str]] = {}
        self.words: set[str] = set()
        self.compared: set[str] = set()
        self.libraries: set[str] = set()
        self.files: imports.ModuleFiles = {}
        self.originals = originals.Batch([])  #: What its code and its static places hold.
        self._refer = refer
        self._queue: collections.deque[str] = collections.deque()
        self._modules: dict[str, bool] = {}  # Those in use as objects. True: any attribute may be.
        self._passed: set[str] = set()
        self._handed: set[str] = set()
        self._aliases = collections.defaultdict[str, set[str]](set)  # Of modules, by key.
        self._imported: set[str] = set()  # The user's modules that functions import.
        self._meaning: list[Any] = []
        self._digesting = True
        self._room = _MAX_STATIC_BYTES
        naming_all, catalog.naming_all = catalog.naming_all, True
        try:
            self._scan(roots)
            while portable and (more := self._unreached(supplied=True)):
                self._scan(more)
            self._digesting = False
            #: Definitions whose meaning is in the digest.
            self.covered = set(self.recipes)
            if held:
                self._scan(sorted(held))
            while portable and (more := self._unreached(supplied=False)):
                self._scan(more)
        finally:
            catalog.naming_all = naming_all
        self._add_submodules()
        self._add_compiled_modules()
        documented = "__doc__" in self.words
        meaning = [item for item in self._meaning if documented or item[1] != "__doc__"]
        self.digest = codec.checksum(codec.dumps(meaning))
        #: The catalog's epoch, if all that was portable then is reached.
        self.epoch = catalog.epoch if portable else None
        self.holds = self._make_guard()
        for key in filter(self._is_handed_on, self._modules):
            self._strand_the_rest(catalog.objects[key])

    def _unreached(self, *, supplied: bool) -> list[str]:
        return [k for k, by in catalog.portable.items() if by >= supplied and k not in self.recipes]

    def _scan(self, roots: Iterable[str]) -> None:
        for key in roots:
            self._meet(key, whole=True)
        while self._queue:
            while self._queue:
                self._visit(self._queue.popleft())
            self._visit_attributes()

    def _meet(self, key: str, *, whole: bool = False) -> None:
        """Note a definition that the task can get hold of."""
        if isinstance(catalog.objects[key], ModuleType):
            self._modules[key] = whole or self._modules.get(key, False)
        self._queue.append(key)

    def _visit(self, key: str) -> None:
        if key in self.recipes:
            return
        definition = catalog.objects[key]
        if type(definition) is FunctionType:
            cells = definition.__closure__ or ()
            for name, cell in zip(definition.__code__.co_freevars, cells, strict=True):
                catalog.add(cell, f"{key}.{name}")
        if self._digesting and is_compiled_function(type(definition)):
            _require_same_constants(key, definition)
        self.recipes[key], found = _recipe(key)
        self._queue += found
        if type(definition) is Body:
            self._visit_code(key, definition)
        elif type(definition) is not Namespace:
            if self._digesting and not isinstance(definition, ModuleType):
                self._meaning.append((key, "", self.recipes[key]))
            if isinstance(definition, type):
                catalog.make_portable(key)
            if isinstance(definition, type | FunctionType):
                self._visit_home(definition)
            for name in definitions.place_names(definition):
                self._visit_place(definition, name)

    def _visit_code(self, key: str, body: Body) -> None:
        summary, namespace = summarize(body.code), body.namespace
        if self._digesting:
            self._meaning.append((key, "", summary.digest))
        if id(namespace) not in catalog.keys:
            return  # A library's own function: the library supplies its globals.
        held, own = self.originals.values, literals.followed(literals.constants(body.running))
        # An inner function may be from the plain compilation, whose constants are copies.
        known = set(held) if "<" in body.code.co_qualname else ()
        held += [each for each in own if each not in known]
        self.words |= summary.words
        self._passed |= summary.passed
        self._handed |= summary.handed
        self.compared |= summary.compared
        self.sources[body.code.co_filename] = linecache.getlines(body.code.co_filename)
        names = summary.globals
        if {"query", "eval"} & summary.words:  # A pandas expression may arrive as an argument.
            names = names + _names_in_queries(body.code.co_filename)
        if _ANY_GLOBAL.intersection(names) - namespace.names.keys() or (
            "sys" in names and "modules" in summary.words
        ):
            names = names + _public_names(namespace.names)
        for name in names:
            if name not in ("__name__", "__file__", "__package__", "__builtins__"):
                self._visit_place(namespace, name)
        for code in summary.inner_functions:
            catalog.make_portable(catalog.add_body(catalog.body(code, namespace.names)))
        self._visit_imports(summary, namespace.names.get("__package__"))

    def _visit_imports(self, summary: Summary, package: str | None) -> None:
        for name, level, wanted in summary.imports:
            watch = nullcontext if name in summary.sure_imports else overriding.refused
            for module in imports.import_own(name, level, wanted, package, watch):
                if is_user_module(module):
                    self._meet(catalog.add(module, module.__name__))
                    self._imported.add(module.__name__)
                else:
                    self.libraries.add(module.__name__)
        if imports.BY_NAME & summary.words:
            self._add_files(imports.unloaded_files())
            for module in imports.loaded_modules():
                if module.__name__ != "__main__":
                    self._meet(catalog.add(module, module.__name__), whole=True)
        if _ANY_CLASS & summary.words:
            for module in imports.loaded_modules():
                for value in list(vars(module).values()):
                    if issubclass(type(value), type) and is_user_class(value):
                        self._meet(catalog.add_class(value))

    def _add_files(self, files: imports.ModuleFiles) -> None:
        self.files |= files
        self._meaning += [(name, "", codec.checksum(data)) for name, (_, data) in files.items()]

    def _visit_home(self, definition: Any) -> None:
        """Keep a class or function under its own name, where `pickle` would look for it."""
        module = sys.modules.get(definition.__module__)
        name = definition.__qualname__.partition(".")[0]
        if type(module) is ModuleType and is_user_module(module):
            held = vars(module).get(name)
            if held is definition or (issubclass(type(held), type) and name != definition.__name__):
                self._visit_place(self._namespace_of(module), name)

    def _namespace_of(self, module: ModuleType) -> Namespace:
        namespace = catalog.module_namespace(module)
        key = catalog.add(namespace, f"{module.__name__}:")
        if key not in self.recipes:
            self._queue.append(key)
        return namespace

    def _visit_attributes(self) -> None:
        if "__subclasses__" in self.words:
            classes: list[Any] = [
                c for c in map(catalog.objects.get, self.recipes) if isinstance(c, type)
            ]
            children = [catalog.add_class(sub) for c in classes for sub in _subclasses(c)]
            self._queue += [key for key in children if key not in self.recipes]
        if _ANY_NAMESPACE & self.words or (
            "builtins" in self.libraries and _ANY_GLOBAL & self.words
        ):
            for owner in list(map(catalog.objects.get, self.recipes)):
                for name in _public_names(owner.names) if type(owner) is Namespace else ():
                    self._visit_place(owner, name)
        if _ANY_ANNOTATION & self.words:
            for owner in list(map(catalog.objects.get, self.recipes)):
                if type(owner) is FunctionType and _is_annotated(owner):
                    self._visit_place(owner, ANNOTATIONS)
                elif isinstance(owner, type | FunctionType):
                    self._visit_unresolved(owner)
        for key, whole in list(self._modules.items()):
            namespace = self._namespace_of(catalog.objects[key])
            is_handed_on = self._is_handed_on(key)
            for name in _public_names(namespace.names):
                if (
                    whole
                    or (is_handed_on and _is_constant(namespace.names[name]))
                    or name in self.words
                    or name == "__getattr__"
                    or _ANY_ATTRIBUTE & self.words
                ):
                    self._visit_place(namespace, name)

    def _is_handed_on(self, key: str) -> bool:
        """A library that gets a module may read any of it."""
        package, _, name = catalog.objects[key].__name__.rpartition(".")
        names = {f"import {name}", *[f".{name}"] * bool(package), *self._aliases[key]}
        return not self._handed.isdisjoint(names)

    def _strand_the_rest(self, module: ModuleType) -> None:
        """Its lists may hold results, for which each call would wait. Only a use is `Unfit`."""
        key = catalog.keys[id(catalog.module_namespace(module))]
        for name in _public_names(vars(module)):
            if (key, name) not in self.static and (key, name) not in self.dynamic:
                message = unnamed.complaint(f"`{module.__name__}.{name}`")
                self.static[key, name] = _encode(Apply(places.Stranded, message))[0]

    def _visit_unresolved(self, owner: Any) -> None:
        name = definitions.ANNOTATE if type(owner) is FunctionType else "__annotate_func__"
        place = catalog.keys[id(owner)], name
        found = None if place in self.static else annotations.stand_in(owner)
        if found is not None:
            self._add_static(place, found)

    def _visit_place(self, owner: Any, name: str) -> None:
        place = catalog.keys[id(owner)], name
        value = definitions.read(owner, name)
        if name == "__code__" and type(owner) is FunctionType:  # IPython's autoreload changes it.
            self._add_static(place, catalog.body(value, owner.__globals__))
        elif place not in self.static and place not in self.dynamic:
            if _first_values.get(place, value) is not value:
                _changing.add(place)
            if _stranded.get(place, (ABSENT,))[0] is value is not ABSENT:
                self._add_static(
                    place, _by_name(value) or Apply(places.Stranded, _stranded[place][1])
                )
            elif (
                place in _changing
                or not self._is_static(value, owner, name)
                or not self._fits(value)
            ):
                self.dynamic[place] = owner, name
                if self._digesting:
                    self._meaning.append((*place, None))
            else:
                self._add_static(place, value)
        variable = (
            place[0].rpartition(".")[2].partition("#")[0] if type(owner) is CellType else name
        )
        if (
            type(owner) in (Namespace, CellType)
            and variable in self._passed
            and place in self.static
        ):
            key = catalog.keys.get(id(definitions.task_function(value)))
            if key and not isinstance(value, ModuleType):
                catalog.make_portable(key)

    def _add_static(self, place: PlaceKey, value: Any) -> None:
        found: list[str] = []
        self.originals.values += literals.followed([value])
        tuples.keep(literals.other_tuples([value]))
        is_named = type(catalog.objects[place[0]]) is Namespace or place[1] == "__defaults__"
        try:
            with literals.singling_out(literals.marks_for_global(value) if is_named else {}):
                self.static[place], found = _encode_place(place, value)
        except CannotTravel as error:
            message = strand(place, value, error)
            self.static[place] = _encode(Apply(places.Stranded, message))[0]
        if self._digesting or place not in _first_values:
            self._meaning.append((*place, self.static[place]))
        if self._digesting and type(value) is not Apply:
            _first_values[place] = value
        if isinstance(value, ModuleType) and not found:
            self.libraries.add(value.__name__)
        for key in found:
            self._meet(key)
            if isinstance(value, ModuleType):
                is_global = type(catalog.objects[place[0]]) is Namespace
                self._aliases[key].add(place[1] if is_global else f".{place[1]}")
            if type(value) is tuple:
                catalog.make_portable(key)

    def _fits(self, value: Any) -> bool:
        """Take room in the task's code for a constant, if enough is left."""
        room, pending = self._room, [value]
        while pending and room >= 0:
            cls = type(item := pending.pop())
            if cls is tuple or cls is frozenset:
                pending += item
            if cls is bytes or cls is str or item is not value:
                room -= 9 + (len(item) if cls is bytes or cls is str else 0)
        if room >= 0:
            self._room = room
        return room >= 0

    def _is_static(self, value: Any, owner: Any, name: str) -> bool:
        if type(owner) is CellType:
            return self._is_immutable(value) or any(
                catalog.keys[id(owner)].partition("()")[2].startswith(f".{n}")
                for n in _PRIVATE_CELLS
            )
        made = isinstance(owner, type | enum.Enum) and name.startswith(_BOOKKEEPING)
        return made or self._is_immutable(value)

    def _is_immutable(self, value: Any) -> bool:
        cls = type(value)
        if cls in ATOMS or cls is object:
            return True
        if self._refer(value) is not None:
            return False
        if cls is tuple or cls is frozenset:
            return all(map(self._is_immutable, value))
        if cls is types.BuiltinFunctionType or cls is types.MethodType:
            return self._is_immutable(value.__self__)
        return bool(
            issubclass(cls, _STATIC_TYPES)
            or cls.__module__ == "typing"
            or definitions.is_wrapper(cls)
            or definitions.task_function(value) is not value
            or singletons.find(value)
        )

    def _add_submodules(self) -> None:
        """Add `scipy.linalg` and its like, which the script imported and the code may use."""
        pending = list(self.libraries)
        while pending:
            parent = pending.pop()
            children = {f"{parent}.{word}" for word in self.words} & sys.modules.keys()
            pending += children - self.libraries
            self.libraries |= children

    def _add_compiled_modules(self) -> None:
        mentions = b"".join(filter(None, [*self.static.values(), *self.recipes.values()]))
        for value in itertools.starmap(definitions.read, self.dynamic.values()):
            if type(value).__name__ == "fortran" and (home := find_compiled(value)):
                mentions += home[0].encode()  # It was imported by name from a module of f2py's.
        files = imports.compiled_files()
        used = {n: f for n, f in files.items() if n in self.libraries or n.encode() in mentions}
        self._add_files(imports.with_packages(used))

    def _make_guard(self) -> Any:
        owners = [catalog.objects[key] for key in self.recipes]
        tables = [definitions.table(o) for o in owners if isinstance(o, type | FunctionType)]
        tables += [vars(catalog.objects[key]) for key in self._modules]
        tables += caches.empty_storage(owners)
        if (_ANY_GLOBAL | _ANY_NAMESPACE) & self.words:
            tables += [owner.names for owner in owners if type(owner) is Namespace]
        guard = places.make_guard([(catalog.objects[k], name) for k, name in self.static], tables)
        for name in self._imported:
            guard.keep_entry(sys.modules, name)
        for owner in owners:
            if is_compiled_function(type(owner)) and (frozen := _frozen_by(owner, np.ndarray)):
                guard.expect_equal(functools.partial(_frozen_by, owner, np.ndarray), frozen)
        return guard


def strand(place: PlaceKey, value: Any, error: CannotTravel) -> str:
    """Note that a place's value cannot travel, and return what to tell a task that uses it."""
    message = str(error.within(places.describe(catalog.objects[place[0]], place[1])))
    _stranded[place] = value, message
    return message


def _by_name(value: Any) -> Apply | None:
    """An object that a library holds need not travel, since a worker's copy is kept like it."""
    package = str(type(value).__module__).partition(".")[0]
    for name, module in (
        sorted(sys.modules.items()) if package not in sys.stdlib_module_names else ()
    ):
        if type(module) is ModuleType and not (is_user_module(module) or name.startswith("tessel")):
            for key, item in vars(module).items():
                if item is value:
                    return Apply(getattr, module, key)
    return None


def _frozen_by(compiled: Any, *kinds: type) -> dict[str, str]:
    """Describe the globals of these kinds that Numba makes constants of."""
    function: Any = getattr(getattr(compiled, "_dispatcher", compiled), "py_func", None)
    names = summarize(function.__code__).globals if function else ()
    values = ((name, function.__globals__.get(name)) for name in names)
    return {
        name: repr(value) if type(value) in ATOMS else str(codec.checksum(value.tobytes()))
        for name, value in values
        if value is not None and type(value) in kinds
    }


def _require_same_constants(key: str, compiled: Any) -> None:
    """Numba keeps the globals that it first compiled with, and each worker compiles in its time."""
    for name, value in _frozen_by(compiled, np.ndarray, *ATOMS).items():
        if _compiled_with.setdefault((key, name), value) != value:
            raise met(
                Unfit(
                    f"`{name}` has changed since a task first reached {compiled.__name__}, which"
                    " Numba may have compiled with the old value. Pass it as an argument, or"
                    " define the function again"
                )
            )


@functools.cache
def _recipe(key: str) -> tuple[bytes, list[str]]:
    try:
        maker, arguments = definitions.skeleton(catalog.objects[key])
        return _encode(Apply(maker, *arguments))
    except CannotTravel as error:
        raise error.within(key) from None


def _encode_place(place: PlaceKey, value: Any) -> tuple[bytes | None, list[str]]:
    if value is ABSENT:
        return None, []
    if place not in _encoded or _encoded[place][0] is not value:
        sent = value
        if place[1] == "_value2member_map_":  # It also caches combinations of flags.
            sent = {key: m for key, m in value.items() if m._name_ in type(m).__members__}
        _encoded[place] = value, _encode(sent, codec.checksum(codec.dumps(place)))
    return _encoded[place][1]


def _encode(value: Any, origin: int | None = None) -> tuple[bytes, list[str]]:
    encoding = codec.named_encoding([value], None, origin)
    return b"".join(encoding.pieces()), encoding.encoder.found


def _names_in_queries(file: str) -> list[str]:
    """Return each `@name` that follows a quote mark on a line of this file or of the script."""
    script = getattr(sys.modules["__main__"], "__file__", None) or file
    text = "".join(line for each in (file, script) for line in linecache.getlines(each))
    quoted = " ".join(re.findall(r"[\"'].*", text))
    return sorted(set(re.findall(r"(?<!\w)@([A-Za-z_]\w*)", quoted)))


def _is_constant(value: Any) -> bool:
    if (cls := type(value)) is tuple or cls is frozenset:
        return all(map(_is_constant, value))
    return cls in ATOMS or issubclass(cls, CONSTANT_TYPES)


def _is_annotated(function: FunctionType) -> bool:
    return definitions.read(function, ANNOTATIONS) not in (ABSENT, {})


def _subclasses(cls: type) -> list[type]:
    return type.__subclasses__(cls)


def _public_names(names: dict[str, Any]) -> list[str]:
    wanted = ("__getattr__", "__all__", "__version__", "__doc__")
    return sorted(name for name in names if not name.startswith("__") or name in wanted)
