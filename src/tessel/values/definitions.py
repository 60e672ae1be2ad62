"""Taking the user's classes, functions and modules apart, and building them again.

A definition is a *skeleton*, which never changes, and *places* that hold values: a module's
globals, a class's attributes, a function's defaults, a cell's contents. Skeletons are built without
running any of the user's code, so no line of a script or of its modules runs a second time.
"""

import abc
import builtins
import collections.abc
import contextlib
import enum
import functools
import importlib.util
import marshal
import numbers
import sys
import types
from collections.abc import Callable, Mapping
from types import CellType, FunctionType, ModuleType
from typing import Any

from tessel.values import annotations, caches, hooks, reducers, sets, variants
from tessel.values.catalog import Body, Namespace, catalog
from tessel.values.errors import CannotTravel
from tessel.values.finalizers import Finalizer
from tessel.values.gaps import Watch
from tessel.values.marks import Apply
from tessel.values.modules import is_user_class
from tessel.values.nodes import MARSHAL_VERSION


class _Absent(enum.Enum):
    ABSENT = enum.auto()


#: The value of a place that holds nothing.
ABSENT = _Absent.ABSENT
Recipe = tuple[Callable[..., Any], tuple[Any, ...]]

#: From Python 3.14, code holds slices, which the older format cannot.
_CODE_MARSHAL_VERSION = MARSHAL_VERSION if sys.version_info < (3, 14) else marshal.version
_FUNCTION_FIELDS = ("__code__", "__defaults__", "__kwdefaults__", "__doc__")
#: A function's place only for a task that may ask for it.
ANNOTATIONS, ANNOTATE = "__annotations__", "__annotate__"
_MODULE_FIELDS = ("__name__", "__file__", "__package__")
#: `Generic` and `ctypes` look at these while a class is being made.
_IN_SKELETON = ("__slots__", "__orig_bases__", "_fields_", "_pack_", "_type_", "_length_")
_STANDARD_KINDS = [
    kind
    for module in (collections.abc, numbers)
    for kind in vars(module).values()
    if isinstance(kind, abc.ABCMeta)
]
#: Made with the skeleton, or by Python as a cache.
_NOT_PLACES = {"__dict__", "__weakref__", "__module__", "__slotnames__", "_abc_impl", *_IN_SKELETON}
_NOT_PLACES |= {"__firstlineno__", "__static_attributes__", "__annotate_func__", "__annotate__"}
_NOT_PLACES |= {"__tessel__", "__builtins__", "__warningregistry__"}


def skeleton(definition: Any) -> Recipe:
    """Return how to build a definition, without what its places hold."""
    match definition:
        case Body(code=code, namespace=namespace):
            return _make_body, (sets.dump_code(code, _CODE_MARSHAL_VERSION), namespace)
        case Namespace(module=None):
            return _make_namespace, ()
        case Namespace(module=module):
            return _module_namespace, (module,)
        case ModuleType():
            names = vars(definition)
            fields = {name: names[name] for name in _MODULE_FIELDS if name in names}
            if "__path__" in names:
                fields["__path__"] = list(names["__path__"])
            is_importable = sys.modules.get(definition.__name__) is definition
            package = sys.modules.get(definition.__name__.rpartition(".")[0])
            return _make_module, (fields, is_importable, package)
        case FunctionType():
            body = catalog.body(definition.__code__, definition.__globals__)
            labels = definition.__name__, definition.__qualname__, definition.__module__
            return _make_function, (body, definition.__closure__, *labels)
        case type():
            return _class_skeleton(definition)
        case enum.Enum():
            return _member_skeleton(definition)
        case CellType():
            return CellType, ()
    return reducers.reduce(definition)  # type: ignore[no-any-return]


def is_wrapper(cls: type) -> bool:
    """Return whether instances are functions that keep results or machine code between calls."""
    return cls is functools._lru_cache_wrapper or reducers.is_compiled_function(cls)


def place_names(definition: Any) -> list[str]:
    if isinstance(definition, CellType):
        return ["cell_contents"]
    if isinstance(definition, type) and vars(definition).get("__annotate_func__"):
        # From Python 3.14, a class has a place for its annotations only once they are asked for.
        with contextlib.suppress(Exception):
            definition.__annotations__  # noqa: B018
    names = [
        name
        for name, held in table(definition).items()
        if (value := held.under.get(name, ABSENT) if type(held) is Watch else held) is not ABSENT
        if name not in _NOT_PLACES and type(value).__name__ not in ("member_descriptor", "CField")
        if (name != "__annotations_cache__" or value) and type(value) is not variants.Variants
    ]
    if isinstance(definition, enum.Flag):
        return [name for name in names if name != "_inverted_"]
    return [*_FUNCTION_FIELDS, *names] if isinstance(definition, FunctionType) else names


def has_table(definition: Any) -> bool:
    cls = type(definition)
    return cls.__dictoffset__ != 0 and not (issubclass(cls, Body | ModuleType) or is_wrapper(cls))


def table(definition: Any) -> Mapping[str, Any]:
    """Return the live mapping that holds a definition's named places."""
    cls = type(definition)
    if cls is Namespace:
        return definition.names  # type: ignore[no-any-return]
    if cls is caches.Cache:
        return caches.table(definition)
    is_usual = cls is type or cls is FunctionType
    return definition.__dict__ if is_usual or has_table(definition) else {}


def is_field(owner: Any, name: str) -> bool:
    """Return whether a place is an attribute of its owner, and not an entry of its table."""
    is_functions = name in _FUNCTION_FIELDS or name in (ANNOTATIONS, ANNOTATE)
    return type(owner) is CellType or (type(owner) is FunctionType and is_functions)


def read(owner: Any, name: str) -> Any:
    if type(owner) is Namespace:
        return owner.names.get(name, ABSENT)
    if not is_field(owner, name):
        value = table(owner).get(name, ABSENT)
        value = value.under.get(name, ABSENT) if type(value) is Watch else value
        return value.function if type(value) is Finalizer else value
    try:
        return getattr(owner, name)
    except (ValueError, NameError):  # An empty cell, or an annotation that names nothing.
        return ABSENT


def write(owner: Any, name: str, value: Any) -> None:
    if type(owner) is Namespace and value is not ABSENT:
        owner.names[name] = value
        return
    if read(owner, name) is value:
        return
    if type(owner) is caches.Cache:
        caches.load(owner, value)
    if isinstance(owner, type):
        if type(watch := vars(owner).get(name)) is Watch:
            watch.under = {} if value is ABSENT else {name: value}
            return
        # A metaclass written in Python may refuse, as Enum's does; one in C must be used.
        base: Any = next(c for c in type.mro(type(owner)) if _is_compiled(c, "__setattr__"))
        assign, remove = base.__setattr__, base.__delattr__
        if name == "__del__" and hooks.in_worker and type(value) is FunctionType:
            value = Finalizer(value)
    elif is_field(owner, name):
        assign, remove = setattr, delattr
        value = {} if name == ANNOTATIONS and type(value) is not dict else value
        if name == ANNOTATIONS and value and hasattr(owner, ANNOTATE):
            name, value = ANNOTATE, functools.partial(annotations.in_form, value)  # For `wraps`.
        if name.endswith("defaults__") and value is not None:
            len(value)  # What stands for a value that cannot travel now says why.
    else:
        owner, assign, remove = table(owner), dict.__setitem__, dict.__delitem__
    if value is ABSENT:
        remove(owner, name)
    else:
        assign(owner, name, value)


def fill(definition: Any, places: dict[str, Any]) -> None:
    for name, value in places.items():
        write(definition, name, value)


def last(*values: Any) -> Any:
    """Stand for a value that can be decoded only after some others."""
    return values[-1]


def task_function(value: Any) -> Any:
    """Return the undecorated function if `value` is a task, and otherwise `value`."""
    # `functools.wraps` copies the attribute to other people's wrappers, which must stay.
    cls = type(value)
    home = value.__globals__.get("__name__") if cls is FunctionType else cls.__module__
    if isinstance(home, str) and home.startswith("tessel."):
        return vars(value).get("__tessel_function__", value) if cls.__dictoffset__ else value
    return value


def _module_namespace(module: ModuleType) -> Namespace:
    return catalog.module_namespace(module)


def _is_compiled(cls: type, method: str) -> bool:
    return isinstance(vars(cls).get(method), types.WrapperDescriptorType)


def _make_body(code: bytes, namespace: Namespace) -> Body:
    return catalog.body(sets.load_code(code), namespace.names)


def _make_namespace() -> Namespace:
    return catalog.namespace({"__builtins__": builtins})


def _make_module(fields: dict[str, Any], importable: bool, package: Any = None) -> ModuleType:
    """`package` is only there to be built first."""
    module = ModuleType(fields["__name__"])
    vars(module).update(fields, __builtins__=builtins)
    if fields.get("__file__") and module.__name__ != "__main__":  # For `importlib.resources`.
        module.__spec__ = importlib.util.spec_from_file_location(module.__name__, module.__file__)
    if importable and hooks.in_worker:
        _replaced_modules.append(sys.modules.get(module.__name__))
        sys.modules[module.__name__] = module
    return module


#: The worker's own `__main__` must outlive its place in `sys.modules`.
_replaced_modules: list[ModuleType | None] = []


def _make_function(
    body: Body, cells: tuple[CellType, ...] | None, name: str, qualified: str, module: str
) -> FunctionType:
    code = body.running if hooks.in_worker else body.code
    function = FunctionType(code, body.namespace.names, name, None, cells)
    function.__qualname__, function.__module__ = qualified, module
    return give_options(function)


def give_options(function: FunctionType) -> FunctionType:
    """In a worker, a task's function has `options` too."""
    body = catalog.body(function.__code__, function.__globals__) if variants.task_bodies else None
    if catalog.keys.get(id(body)) in variants.task_bodies:
        variants.run_inline(function)
    return function


def _class_skeleton(cls: type) -> Recipe:
    if cls.__flags__ & reducers.IMMUTABLE_TYPE:
        raise CannotTravel(f"it is {cls.__qualname__}, a compiled class that cannot be imported")
    names = {name: vars(cls)[name] for name in _IN_SKELETON if name in vars(cls)}
    names |= {"__module__": cls.__module__, "__qualname__": cls.__qualname__}
    virtual = _virtual_subclasses(cls) if isinstance(cls, abc.ABCMeta) else []
    kinds = [kind for kind in _STANDARD_KINDS if cls in _virtual_subclasses(kind)]
    # Some metaclasses cannot be imported, but a base class can supply them.
    heir = next((base for base in cls.__bases__ if type(base) is type(cls)), None)
    meta = Apply(type, heir) if heir and type(cls) is not type else type(cls)
    return _make_class, (meta, cls.__name__, cls.__bases__, names, virtual, kinds)


def _virtual_subclasses(cls: type) -> list[type]:
    registered = [reference() for reference in vars(abc)["_get_dump"](cls)[0]]
    return sorted(filter(None, registered), key=lambda other: other.__qualname__)


def _make_class(
    meta: Any,
    name: str,
    bases: tuple[type, ...],
    names: dict[str, Any],
    virtual: list[type],
    kinds: list[abc.ABCMeta],
) -> type:
    # What metaclasses and the user's hooks did to the class is in its places, so they do not run.
    silenced = {
        ancestor: vars(ancestor)["__init_subclass__"]
        for base in bases
        for ancestor in base.__mro__
        if "__init_subclass__" in vars(ancestor) and is_user_class(ancestor)
    }
    maker: Any = next(c for c in type.mro(meta) if reducers.is_compiled_class(c))
    try:
        for ancestor in silenced:
            write(ancestor, "__init_subclass__", ABSENT)
        cls: Any = maker.__new__(meta, name, bases, names)
        maker.__init__(cls, name, bases, names)
    finally:
        for ancestor, hook in silenced.items():
            write(ancestor, "__init_subclass__", hook)
    if isinstance(cls, abc.ABCMeta):
        vars(abc)["_abc_init"](cls)
    for kind, member in [(cls, other) for other in virtual] + [(kind, cls) for kind in kinds]:
        abc.ABCMeta.register(kind, member)
    return cls  # type: ignore[no-any-return]


def _member_skeleton(member: Any) -> Recipe:
    base: Any = next(
        c for c in type(member).__mro__ if c in (int, float, str, bytes, tuple, object)
    )
    content = () if base is object else base.__getnewargs__(member)
    return _make_member, (type(member), base, content, member._name_)


def _make_member(cls: type, base: Any, content: tuple[Any, ...], name: str) -> Any:
    member = base.__new__(cls, *content)
    vars(member)["_name_"] = name  # Its hash, which it may need before its places are filled.
    return member
