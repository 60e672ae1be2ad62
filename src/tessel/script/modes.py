"""Access modes: the annotations that users write, and how they are found on a function."""

import ast
import builtins
import enum
import inspect
import sys
import types
import typing
from collections.abc import Callable, Iterator
from typing import Annotated, Any, NamedTuple, TypeAlias, TypeVar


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
_BY_NAME = {mode.value: mode for mode in Mode}


class Declaration(NamedTuple):
    mode: Mode
    each: bool  #: The mode is on the items of a container, as in `list[Write[T]]`.


class Use(NamedTuple):
    """An argument of a call that is more than read."""

    key: int | str  #: Its position, or its keyword.
    name: str
    mode: Mode
    each: bool


class Shape(NamedTuple):
    """What all calls with the same count of positional arguments and the same keywords share."""

    objects: list[Use]
    paths: list[Use]
    #: Defaults to pass explicitly, since they have a mode: positional ones, and by keyword.
    more_args: tuple[object, ...]
    more_kwargs: dict[str, object]
    keys: dict[str, int | str]  #: Where each named parameter's argument is.


class Parameters:
    """The declarations of one function."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self.signature = _signature(function)
        scope = getattr(inspect.unwrap(function), "__globals__", {})
        self.declarations: dict[str, Declaration] = {}
        for name, parameter in self.signature.parameters.items():
            try:
                found = _declaration(_leaves(parameter.annotation, scope, each=False))
            except ValueError as error:
                raise TypeError(f"parameter {name!r} of {function.__name__}: {error}") from None
            if found is not None and found.mode is not Mode.READ:
                self.declarations[name] = found

    def shape(self, count: int, keywords: tuple[str, ...]) -> Shape:
        """Match arguments to parameters. Raises TypeError if they do not fit."""
        keys = self.signature.bind(*range(count), **{name: name for name in keywords}).arguments
        shape = Shape([], [], (), {}, keys)
        for position, (name, parameter) in enumerate(self.signature.parameters.items()):
            if name not in self.declarations:
                continue
            if parameter.kind in (parameter.VAR_POSITIONAL, parameter.VAR_KEYWORD):
                places = list(keys.get(name, ()))
            elif name in keys:
                places = [keys[name]]
            elif parameter.kind is parameter.POSITIONAL_ONLY:
                skipped = list(self.signature.parameters.values())[count : position + 1]
                shape = shape._replace(more_args=tuple(other.default for other in skipped))
                places = [position]
            else:
                shape.more_kwargs[name] = parameter.default
                places = [name]
            mode, each = self.declarations[name]
            uses = shape.paths if mode.is_path else shape.objects
            uses += [Use(key, name, mode, each) for key in places]
        return shape


def _signature(function: Callable[..., Any]) -> inspect.Signature:
    try:
        if sys.version_info >= (3, 14):
            from annotationlib import Format

            return inspect.signature(function, annotation_format=Format.FORWARDREF)
        return inspect.signature(function)
    except ValueError:  # Many compiled functions have none.
        return inspect.signature(lambda *args, **kwargs: None)


#: A mode, or None for a position of a tuple that has no mode.
_Leaves = Iterator[Declaration | None]


def _declaration(leaves: _Leaves) -> Declaration | None:
    found = list(leaves)
    declared = [leaf for leaf in found if leaf is not None]
    if not declared:
        return None
    if None in found or len({leaf.mode for leaf in declared}) > 1:
        raise ValueError("it mixes access modes; give each mode a parameter of its own")
    return Declaration(declared[0].mode, all(leaf.each for leaf in declared))


def _leaves(annotation: Any, scope: dict[str, Any], *, each: bool) -> _Leaves:
    if isinstance(annotation, typing.ForwardRef):
        annotation = annotation.__forward_arg__
    if isinstance(annotation, str):
        try:
            annotation = ast.parse(annotation.strip(), mode="eval").body
        except SyntaxError:
            return  # Prose.
    if isinstance(annotation, ast.expr):
        origin, arguments = _take_apart_text(annotation, scope)
    else:
        origin, arguments = typing.get_origin(annotation), list(typing.get_args(annotation))
    if isinstance(annotation, Mode):
        yield Declaration(annotation, each)
    elif type(annotation).__name__ == "TypeAliasType":
        yield from _leaves(annotation.__value__, scope, each=each)
    elif origin is Annotated:
        yield from (Declaration(item, each) for item in arguments if isinstance(item, Mode))
        yield from _leaves(arguments[0], scope, each=each)
    elif origin is not None and (head := list(_leaves(origin, scope, each=each))):
        yield from head
    elif origin is not None and origin is not typing.Literal:
        inside = each or not any(origin is union for union in _UNIONS)
        parts = [list(_leaves(item, scope, each=inside)) for item in arguments if item is not ...]
        if (origin is tuple or origin is typing.Tuple) and any(parts) and not all(parts):  # noqa: UP006
            yield None
        for part in parts:
            yield from part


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
