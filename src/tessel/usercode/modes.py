"""Access modes: the annotations that users write, and how they are found on a function."""

import ast
import builtins
import contextlib
import copy
import enum
import functools
import inspect
import itertools
import types
import typing
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Annotated, Any, NamedTuple, TypeAlias, TypeVar

from tessel.values import signatures


class Mode(enum.Enum):
    READ = "Read"
    WRITE = "Write"
    READ_WRITE = "ReadWrite"
    ACCUMULATE = "Accumulate"
    READ_FILE = "ReadFile"
    WRITE_FILE = "WriteFile"
    READ_WRITE_FILE = "ReadWriteFile"
    READ_DIR = "ReadDir"
    WRITE_DIR = "WriteDir"
    READ_WRITE_DIR = "ReadWriteDir"

    @property
    def is_path(self) -> bool:
        return self.value.endswith(("File", "Dir"))


T = TypeVar("T")

Read: TypeAlias = Annotated[T, Mode.READ]
Write: TypeAlias = Annotated[T, Mode.WRITE]
ReadWrite: TypeAlias = Annotated[T, Mode.READ_WRITE]
Accumulate: TypeAlias = Annotated[T, Mode.ACCUMULATE]
# A task gets the type of path that it was given, so no one type would suit both it and its caller.
ReadFile: TypeAlias = Annotated[Any, Mode.READ_FILE]
WriteFile: TypeAlias = Annotated[Any, Mode.WRITE_FILE]
ReadWriteFile: TypeAlias = Annotated[Any, Mode.READ_WRITE_FILE]
ReadDir: TypeAlias = Annotated[Any, Mode.READ_DIR]
WriteDir: TypeAlias = Annotated[Any, Mode.WRITE_DIR]
ReadWriteDir: TypeAlias = Annotated[Any, Mode.READ_WRITE_DIR]

_UNIONS = (typing.Union, typing.Optional, types.UnionType)
_TUPLES = (tuple, typing.Tuple)  # noqa: UP006
_MIXED = "it mixes access modes; give each mode a parameter of its own"
#: For a task that would act on what is at its path.
KEEPING = {Mode.WRITE_FILE: Mode.READ_WRITE_FILE, Mode.WRITE_DIR: Mode.READ_WRITE_DIR}
_BY_NAME = {mode.value: mode for mode in Mode}


class Declaration(NamedTuple):
    mode: Mode
    depth: int  #: How many containers lie around what has the mode: 1 in `list[Write[T]]`.
    part: tuple[int, int] | None = None  #: Its position in a tuple of fixed length, and the length.
    sets_permissions: bool = False  #: Whether the code may give its path unusual ones.


class Use(NamedTuple):
    """An argument of a call that is more than read."""

    key: int | str  #: Its position, or its keyword.
    name: str
    mode: Mode
    depth: int

    def widened(self) -> "Use":
        return self._replace(mode=Mode.READ_WRITE)


class Shape:
    """What all calls with the same count of positional arguments and the same keywords share."""

    def __init__(self, keys: dict[str, Any]) -> None:
        self.keys = keys  #: Where each named parameter's argument is.
        self.function: Any = None  #: Whose parameters those are.
        self.annotations: dict[str, object] = {}
        self.objects: list[Use] = []
        self.paths: list[Use] = []
        self.permitting: set[int | str] = set()  #: Paths whose permissions the code sets.
        #: Defaults to pass explicitly, since they have a mode: positional ones, and by keyword.
        self.more_args: tuple[object, ...] = ()
        self.more_kwargs: dict[str, object] = {}
        self.tuples: dict[int | str, int] = {}  #: The length of each whose items have own modes.
        #: Given the arguments by key, it yields what has a mode inside them, if anything may.
        self.find_inner: Callable[[dict[Any, Any]], Iterable[tuple[Use, object]]] | None = None
        self.inner: dict[int | str, object] = {}  #: What it found in one call, by key.

    @classmethod
    def writing_first(cls, mode: Mode) -> "Shape":
        shape = cls({})
        shape.objects.append(Use(0, "target", mode, 0))
        return shape

    def with_inner(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> "Shape":
        """Return the shape of one call, with a use for each field in it that has a mode."""
        if self.find_inner is None:
            return self
        shape = copy.copy(self)
        shape.objects, shape.paths, shape.inner = [*self.objects], [*self.paths], {}
        for use, value in self.find_inner(self.spread(args, kwargs)):
            shape.add(use)
            shape.inner[use.key] = value
        return shape

    def widened(self, uses: Iterable[Use]) -> "Shape":
        """Return the shape of a call in which these arguments are `ReadWrite`."""
        return self.with_uses(use.widened() for use in uses)

    def with_uses(self, uses: Iterable[Use]) -> "Shape":
        shape = copy.copy(self)
        shape.objects = [*{use.key: use for use in (*self.objects, *uses)}.values()]
        return shape

    def whole_of(self, key: int | str) -> int | str:
        """Return the key of the tuple of which this is an item, or else the same."""
        return next((whole for whole in self.tuples if str(key).startswith(f"{whole}[")), key)

    def add(self, use: Use) -> None:
        (self.paths if use.mode.is_path else self.objects).append(use)

    def spread(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> dict[Any, Any]:
        """Return a call's arguments by the keys of its uses."""
        given: dict[Any, Any] = dict(enumerate((*args, *self.more_args)))
        given.update(kwargs, **self.more_kwargs)
        for key, length in self.tuples.items():
            parts = [None] * length if given[key] is None else list(given[key])
            if len(parts) != length:
                raise TypeError(
                    f"an argument has {len(parts)} items, but its modes are for {length}"
                )
            given.update((f"{key}[{index}]", part) for index, part in enumerate(parts))
        return given | self.inner if self.inner else given

    def gather(self, given: dict[Any, Any]) -> tuple[tuple[Any, ...], dict[str, Any]]:
        """Undo `spread`."""
        for key in self.inner:
            del given[key]
        for key, length in self.tuples.items():
            parts = [given.pop(f"{key}[{index}]") for index in range(length)]
            if isinstance(whole := given[key], tuple):
                given[key] = tuple.__new__(whole.__class__, parts)
            elif whole is not None:
                given[key] = parts if isinstance(whole, list) else tuple(parts)
        keywords = {key: given.pop(key) for key in list(given) if type(key) is str}
        return tuple(given.values()), keywords


class Parameters:
    """The declarations of one function."""

    def __init__(self, function: Callable[..., Any], *, as_declared: bool = False) -> None:
        self._function, self.as_declared = function, as_declared
        self.signature, scope = signatures.signature(function), scope_of(function)
        inner = {name: each.annotation for name, each in self.signature.parameters.items()}
        outer = _wrappers_annotations(function)
        self._annotations = {name: outer.get(name, each) for name, each in inner.items()}
        #: Whether a decorator has given its wrapper other annotations than the function's.
        self.is_annotated_anew = any(self._annotations[name] is not inner[name] for name in inner)
        self.declarations: dict[str, list[Declaration]] = {}
        for name, annotation in self._annotations.items():
            try:
                found = _declarations(list(_leaves(annotation, scope, 0)))
            except ValueError as error:
                raise TypeError(f"parameter {name!r} of {function.__name__}: {error}") from None
            if not as_declared:
                found = _suit_to_code(found, function, name)
            if found:
                self.declarations[name] = found

    def shape(self, count: int, keywords: tuple[str, ...]) -> Shape:
        """Match arguments to parameters. Raises TypeError if they do not fit."""
        keys = self.signature.bind(*range(count), **{name: name for name in keywords}).arguments
        shape = Shape(keys)
        shape.function, shape.annotations = self._function, self._annotations
        for position, (name, parameter) in enumerate(self.signature.parameters.items()):
            if name not in self.declarations:
                continue
            if parameter.kind in (parameter.VAR_POSITIONAL, parameter.VAR_KEYWORD):
                places = list(keys.get(name, ()))
            elif name in keys:
                places = [keys[name]]
            elif parameter.kind is parameter.POSITIONAL_ONLY:
                skipped = list(self.signature.parameters.values())[count : position + 1]
                shape.more_args = tuple(other.default for other in skipped)
                places = [position]
            else:
                shape.more_kwargs[name] = parameter.default
                places = [name]
            for key, declaration in itertools.product(places, self.declarations[name]):
                mode, depth, part, sets_permissions = declaration
                if part is not None:
                    shape.tuples[key] = part[1]
                use = Use(key if part is None else f"{key}[{part[0]}]", name, mode, depth)
                shape.permitting.update([use.key] if sets_permissions else [])
                shape.add(use)
        return shape


def _suit_to_code(found: list[Declaration], function: Any, name: str) -> list[Declaration]:
    """Give a parameter what the function's code shows that it needs, though its mode does not."""
    from tessel.usercode.declared import side_writes  # Not earlier: workers do not need it.
    from tessel.usercode.gating import path_flow

    if (code := getattr(inspect.unwrap(function), "__code__", None)) is None:
        return found
    if not found:
        is_wrapped = code is not getattr(function, "__code__", None)
        is_changed = side_writes.changes_cached_property(code, name, is_wrapped=is_wrapped)
        return [Declaration(Mode.READ_WRITE, 0)] if is_changed else []
    if not any(each.mode.is_path for each in found):
        return found
    if any(each.mode in KEEPING for each in found) and path_flow.wants_old_content(code, name):
        found = [each._replace(mode=KEEPING.get(each.mode, each.mode)) for each in found]
    sets = path_flow.sets_permissions(code, name)
    return [each._replace(sets_permissions=sets) for each in found]


def scope_of(function: Any) -> dict[str, Any]:
    return getattr(inspect.unwrap(function), "__globals__", {})


def modes_in(annotation: object, scope: dict[str, Any]) -> set[Mode]:
    return {each for each in _parts(annotation, scope) if isinstance(each, Mode)}


def classes_in(annotations: list[object], scope: dict[str, Any]) -> list[type]:
    parts = (part for annotation in annotations for part in _parts(annotation, scope))
    return [part for part in parts if isinstance(part, type)]


def _parts(annotation: object, scope: dict[str, Any]) -> list[Any]:
    """Return all that an annotation names, at any depth."""
    parts: list[Any] = [annotation]
    for part in parts:  # The list grows as it is read.
        origin, arguments = _take_apart(part, scope)
        inner = [] if origin is typing.Literal else [origin, *arguments]
        inner += [_aliased(part)] if type(part).__name__ == "TypeAliasType" else []
        parts += [each for each in inner if not any(each is known for known in parts)]
    return parts


def _aliased(alias: Any) -> object:
    with contextlib.suppress(NameError):  # It may name what exists only for type checkers.
        return alias.__value__
    return object


def _wrappers_annotations(function: Any) -> dict[str, Any]:
    if type(function) is types.FunctionType and hasattr(function, "__wrapped__"):
        with contextlib.suppress(NameError):
            return function.__annotations__
    return {}


def _declarations(leaves: list[Declaration]) -> list[Declaration]:
    """Return one declaration for the whole parameter, or one for each item of a tuple."""
    by_part: dict[object, Declaration] = {}
    for leaf in sorted(leaves, key=lambda leaf: leaf.depth):
        if by_part.setdefault(leaf.part, leaf).mode is not leaf.mode:
            raise ValueError(_MIXED)
    if len({leaf.part and leaf.part[1] for leaf in by_part.values()}) > 1:
        raise ValueError(_MIXED)
    return [leaf for leaf in by_part.values() if leaf.mode is not Mode.READ]


def _leaves(
    annotation: Any,
    scope: dict[str, Any],
    depth: int,
    around: tuple[object, ...] = (),
    variables: Mapping[object, Callable[..., Iterator[Declaration]]] = {},
) -> Iterator[Declaration]:
    """`around` has the annotations that this one is part of, since an alias may name itself.

    Inside a generic alias, `variables` gives the leaves of each of its arguments.
    """
    if any(annotation is outer for outer in around):
        return
    inner = functools.partial(
        _leaves, scope=scope, around=(*around, annotation), variables=variables
    )
    origin, arguments = _take_apart(annotation, scope)
    if isinstance(annotation, Mode):
        yield Declaration(annotation, depth)
    elif type(annotation).__name__ == "TypeAliasType":
        yield from inner(_aliased(annotation), depth=depth)
    elif type(origin).__name__ == "TypeAliasType":
        given = (functools.partial(inner, each) for each in arguments)
        variables = dict(zip(origin.__type_params__, given, strict=False))
        yield from inner(_aliased(origin), depth=depth, variables=variables)
    elif type(annotation) is TypeVar and annotation in variables:
        yield from variables[annotation](depth=depth)
    elif origin is Annotated:
        yield from (Declaration(item, depth) for item in arguments if isinstance(item, Mode))
        yield from inner(arguments[0], depth=depth)
    elif origin is not None and (head := list(inner(origin, depth=depth))):
        yield from head
    elif any(origin is fixed for fixed in _TUPLES) and ... not in arguments:
        yield from _tuple_leaves([list(inner(item, depth=0)) for item in arguments], depth)
    elif origin is not None and origin is not typing.Literal:
        inside = depth + (not any(origin is union for union in _UNIONS))
        for item in arguments:
            yield from inner(item, depth=inside)


def _tuple_leaves(parts: list[list[Declaration]], depth: int) -> Iterator[Declaration]:
    is_uniform = all(part == parts[0] for part in parts)
    for index, part in enumerate(parts):
        for leaf in part:
            if leaf.part is not None or (depth and not is_uniform):
                raise ValueError(_MIXED)
            if is_uniform:
                yield Declaration(leaf.mode, depth + 1 + leaf.depth)
            else:
                yield Declaration(leaf.mode, leaf.depth, (index, len(parts)))


def _take_apart(annotation: Any, scope: dict[str, Any]) -> tuple[Any, list[Any]]:
    """Return an annotation's origin and arguments."""
    if isinstance(annotation, typing.ForwardRef):
        annotation = annotation.__forward_arg__
    if isinstance(annotation, str):
        try:
            annotation = ast.parse(annotation.strip(), mode="eval").body
        except SyntaxError:
            return None, []  # Prose.
    if isinstance(annotation, ast.expr):
        return _take_apart_text(annotation, scope)
    return typing.get_origin(annotation), list(typing.get_args(annotation))


def _take_apart_text(node: ast.expr, scope: dict[str, Any]) -> tuple[Any, list[Any]]:
    """Return the origin and arguments of an annotation that is text.

    It is never evaluated, since it may name things that exist only for type checkers.
    """
    match node:
        case ast.Subscript(value, ast.Tuple(items)):
            return _look_up(value, scope), [_constant(item) for item in items]
        case ast.Subscript(value, item):
            return _look_up(value, scope), [_constant(item)]
        case ast.BinOp(left, ast.BitOr(), right):
            return typing.Union, [left, right]
        case ast.Constant(str(text)):
            return typing.Union, [text]
    found = _look_up(node, scope)
    return typing.Union, [] if isinstance(found, str) else [found]


def _constant(node: ast.expr) -> Any:
    return node.value if isinstance(node, ast.Constant) else node


def _look_up(node: ast.expr, scope: dict[str, Any]) -> Any:
    """Find a dotted name. One that is not global is known by its spelling, or else is `object`."""
    match node:
        case ast.Name(name):
            namespace = scope
        case ast.Attribute(value, name):
            namespace = getattr(_look_up(value, scope), "__dict__", {})
        case _:
            return object
    for place in namespace, _BY_NAME, vars(builtins), vars(typing):
        if name in place:
            return place[name]
    return object
