"""The modes that a function's arguments get from the functions that it passes them on to.

This covers a decorator's wrapper, with or without `functools.wraps`, and a task that calls tasks.
A path that is missed here is an undeclared file, and so is still right. An object that is missed
is only read, and the worker refuses a change to it. `overwrites` has the last word on `Write`.
"""

import ast
import contextlib
import dis
import functools
import inspect
import sys
import types
from collections.abc import Iterator
from typing import Any, NamedTuple

from tessel.usercode.classes import is_users_class
from tessel.usercode.declared.reads import root_of
from tessel.usercode.gating import sources
from tessel.usercode.gating.path_flow import verb
from tessel.usercode.modes import KEEPING, Mode, Parameters, Shape, Use, classes_in, scope_of
from tessel.values import hooks
from tessel.values.definitions import read, task_function

Key = int | str
_BRANCHES = (ast.If, ast.IfExp, ast.Match, ast.BoolOp)
_LOOPS = (ast.For, ast.While, ast.comprehension)
_SHOWING = {"print", "debug", "info", "warning", "error"}
_UPDATING = KEEPING | {Mode.READ_FILE: Mode.READ_WRITE_FILE, Mode.READ_DIR: Mode.READ_WRITE_DIR}


class _Text(NamedTuple):
    """What matters of one function's source."""

    calls: list[ast.Call]  #: In the order of the text.
    uses: dict[str, set[ast.Name]]  #: Of each name, apart from showing it.
    bound_at: dict[str, tuple[int, int]]  #: Where each name is first given a new value.
    items: dict[str, str]  #: For a loop's variable, the name of what it goes through.
    has_branches: bool
    has_loops: bool


class _Source(NamedTuple):
    """The argument that is passed on."""

    key: Key
    node: ast.Name
    is_whole: bool


class _Passing(NamedTuple):
    """A call in the function."""

    shape: Shape
    callee: Any
    sources: dict[Key, _Source | None]


def find_shape(function: Any, own: Parameters, count: int, keywords: tuple[str, ...]) -> Shape:
    """Match a call's arguments to modes. Raises TypeError if they do not fit."""
    return _Search(own.as_declared).shape(function, own, count, keywords)


class _Search:
    def __init__(self, as_declared: bool) -> None:
        self._as_declared = as_declared
        self._known: dict[object, tuple[object, Shape | None]] = {}

    def shape(self, function: Any, own: Parameters, count: int, keywords: tuple[str, ...]) -> Shape:
        caller = _Caller(function)
        if caller.definition is None:
            hidden = None if own.declarations else _sole_callee(function)
            inside = hidden and self._shape_of(hidden, dict.fromkeys([*range(count), *keywords]))
            return inside or own.shape(count, keywords)
        text, keys = _text_of(caller.definition), [*range(count), *keywords]
        passings = list(self._passings(caller, text, caller.bind(count, keywords)))
        wrapped = task_function(getattr(function, "__wrapped__", None))
        inner = next((each for each in passings if each.callee is wrapped), None)
        if inner is not None and not hasattr(function, "__signature__"):
            if not _is_unchanged(inner, keys):
                return _inherit(Shape({}), passings, text)
            if not own.is_annotated_anew:
                return inner.shape
        shape = own.shape(count, keywords)
        is_wrapper = not (own.declarations or text.has_branches) and caller.takes_anything
        if is_wrapper and len(passings) == 1 and _is_unchanged(passings[0], keys):
            return passings[0].shape
        return _inherit(shape, passings, text)

    def _passings(
        self, caller: "_Caller", text: _Text, given: dict[str, Any]
    ) -> Iterator[_Passing]:
        for call in text.calls if given else ():
            callee, receiver = caller.callee(call.func)
            found = None if callee is None else _sources(call, receiver, given, text)
            if found and any(found.values()) and (shape := self._shape_of(callee, found)):
                yield _Passing(shape, callee, found)

    def _shape_of(self, callee: Any, given: dict[Key, Any]) -> Shape | None:
        keywords = tuple(key for key in given if isinstance(key, str))
        if (call := (id(callee), *given)) not in self._known:
            self._known[call] = callee, None  # It may call itself.
            with contextlib.suppress(TypeError):
                own = Parameters(callee, as_declared=self._as_declared)
                shape = self.shape(callee, own, len(given) - len(keywords), keywords)
                self._known[call] = callee, shape
        return self._known[call][1]


class _Caller:
    """A function, a bound method or an object with a `__call__`, and what its names stand for."""

    def __init__(self, function: Any) -> None:
        self._bound: list[Any] = []
        if type(function) is types.MethodType:
            self._bound, function = [function.__self__], function.__func__
        elif _is_callable_object(function):
            self._bound, function = [function], type(function).__call__
        self._function = function = task_function(function)
        is_plain = type(function) is types.FunctionType
        self.definition = sources.definition_of(function.__code__) if is_plain else None

    @property
    def takes_anything(self) -> bool:
        code = self._function.__code__
        return bool(code.co_argcount + code.co_kwonlyargcount == len(self._bound))

    def bind(self, count: int, keywords: tuple[str, ...]) -> dict[str, Any]:
        """Return the key of each parameter's argument. `*args` and `**kwargs` have lists."""
        assert self.definition is not None
        parameters = self.definition.args
        names = [each.arg for each in (*parameters.posonlyargs, *parameters.args)]
        given: dict[str, Any] = dict(zip(names[len(self._bound) :], range(count), strict=False))
        if parameters.vararg:
            given[parameters.vararg.arg] = list(range(len(given), count))
        names += [each.arg for each in parameters.kwonlyargs]
        given |= {name: name for name in keywords if name in names}
        if parameters.kwarg:
            given[parameters.kwarg.arg] = [name for name in keywords if name not in names]
        return given

    def callee(self, node: ast.expr) -> tuple[Any, list[ast.expr]]:
        """Return the function that is called, if it is known, and what it gets as `self`."""
        found, receiver = self._value(node), []
        if found is None and isinstance(node, ast.Attribute):
            found = inspect.getattr_static(self._class_of(node.value), node.attr, None)
            receiver = [node.value]
        if type(found) is staticmethod:
            found, receiver = found.__func__, []
        is_function = type(found) in (types.FunctionType, types.MethodType)
        if not (is_function or _is_callable_object(found)):
            return None, []
        found = task_function(found)
        return (found, receiver) if _is_users(found) else (None, [])

    def _value(self, node: ast.expr) -> Any:
        function, code = self._function, self._function.__code__
        match node:
            case ast.Name(name) if name in code.co_freevars:
                return read(function.__closure__[code.co_freevars.index(name)], "cell_contents")
            case ast.Name(name) if name in code.co_varnames + code.co_cellvars:
                return self._bound[0] if self._bound and name == code.co_varnames[0] else None
            case ast.Name(name):
                return function.__globals__.get(name)
            case ast.Attribute(owner, name):
                value = self._value(owner)
                if type(value) is types.ModuleType or issubclass(type(value), type):
                    return inspect.getattr_static(value, name, None)
                if self._bound and value is self._bound[0] and is_users_class(type(value)):
                    found = inspect.getattr_static(value, name, None)
                    is_method = found is getattr(type(value), name, None) and callable(found)
                    return types.MethodType(found, value) if is_method else found
        return None

    def _class_of(self, node: ast.expr) -> type | None:
        """Return a parameter's class, by its annotation or by its being `self`."""
        assert self.definition is not None
        scope, name = scope_of(self._function), getattr(node, "id", None)
        for position, parameter in enumerate(self.definition.args.args):
            if parameter.arg == name:
                home = self._function.__qualname__.rpartition(".")[0] if position == 0 else ""
                classes = classes_in([home, parameter.annotation], scope)
                return next(filter(is_users_class, classes), None)
        return None


def _sole_callee(wrapper: Any) -> Any:
    """Return what a wrapper with no text to read, such as a lambda, hands all its arguments to."""
    if type(wrapper) is not types.FunctionType or hasattr(wrapper, "__wrapped__"):
        return None
    code = wrapper.__code__
    if code.co_argcount + code.co_kwonlyargcount or not code.co_flags & inspect.CO_VARARGS:
        return None
    held = (read(cell, "cell_contents") for cell in wrapper.__closure__ or ())
    functions = [task_function(each) for each in held if type(each) is types.FunctionType]
    adds_any = any(
        step.opname == "LIST_EXTEND" for step in dis.get_instructions(hooks.original_code(code))
    )
    return functions[0] if len(functions) == 1 and not adds_any else None


def _is_callable_object(value: object) -> bool:
    cls = type(value)
    return callable(value) and is_users_class(cls) and not issubclass(cls, type)


def _is_users(callee: Any) -> bool:
    if _is_callable_object(callee):
        return True
    code = getattr(inspect.unwrap(callee), "__code__", None)
    return code is not None and sources.is_users(code.co_filename)


@functools.lru_cache(maxsize=1024)
def _text_of(function: ast.FunctionDef) -> _Text:
    nodes = [node for statement in function.body for node in ast.walk(statement)]
    calls = sorted((node for node in nodes if isinstance(node, ast.Call)), key=_start)
    shown = [call for call in calls if verb(call.func) in _SHOWING]
    harmless = {part for call in shown for part in ast.walk(call)}
    uses: dict[str, set[ast.Name]] = {}
    bindings: list[tuple[tuple[int, int], str]] = []
    ends: dict[ast.AST, tuple[int, int]] = {}  # A target is bound after its value is worked out.
    items: dict[str, str] = {}
    for node in nodes:
        match node:
            case ast.Assign([ast.Name(to) as same], ast.Call(ast.Name(kind), [ast.Name(by)])) if (
                to == by and kind in ("list", "tuple") and function.args.vararg
            ):
                if to == function.args.vararg.arg:
                    ends[same] = sys.maxsize, 0  # It holds the same arguments.
            case ast.Assign(targets):
                end = node.end_lineno or 0, node.end_col_offset or 0
                ends |= {part: end for target in targets for part in ast.walk(target)}
            case ast.For(item, whole) | ast.comprehension(item, whole):
                items.update(_items(item, whole))
            case ast.Name(name, ast.Store() | ast.Del()) | ast.arg(name):
                bindings.append((ends.get(node, _start(node)), name))
            case ast.Name(name) if node not in harmless:
                uses.setdefault(name, set()).add(node)
    bound_at = {name: place for place, name in sorted(bindings, reverse=True)}
    has = [any(isinstance(node, kinds) for node in nodes) for kinds in (_BRANCHES, _LOOPS)]
    return _Text(calls, uses, bound_at, items, *has)


def _items(item: ast.expr, whole: ast.expr) -> Iterator[tuple[str, str]]:
    match item, whole:
        case ast.Tuple([_, part]), ast.Call(ast.Name("enumerate"), [inner, *_]):
            yield from _items(part, inner)
        case ast.Tuple(parts), ast.Call(ast.Name("zip"), inners):
            for pair in zip(parts, inners, strict=False):
                yield from _items(*pair)
        case ast.Tuple([_, part]), ast.Call(ast.Attribute(inner, "items")):
            yield from _items(part, inner)
        case _, ast.Call(ast.Attribute(inner, "values")):
            yield from _items(item, inner)
        case ast.Name(name), _ if root := root_of(whole):
            yield name, root.id


def _start(node: ast.expr | ast.arg) -> tuple[int, int]:
    return node.lineno, node.col_offset


def _sources(
    call: ast.Call, receiver: list[ast.expr], given: dict[str, Any], text: _Text
) -> dict[Key, _Source | None] | None:
    """Return where each argument of a call comes from, or None if their number is unknown."""

    def keys_of(name: str) -> Any:
        return given.get(name) if text.bound_at.get(name, _start(call)) >= _start(call) else None

    def source(node: ast.expr) -> _Source | None:
        if (root := root_of(node)) is None:
            return None
        name = text.items.get(root.id, root.id)
        is_named = type(key := keys_of(name)) in (int, str)
        return _Source(key, root, root is node and name == root.id) if is_named else None

    def spread(node: ast.expr) -> list[_Source] | None:
        if isinstance(node, ast.Name) and type(keys := keys_of(node.id)) is list:
            return [_Source(key, node, True) for key in keys]
        return None

    positional: list[_Source | None] = []
    named: dict[Key, _Source | None] = {}
    for node in *receiver, *call.args:
        if not isinstance(node, ast.Starred):
            positional.append(source(node))
        elif (several := spread(node.value)) is None:
            return None
        else:
            positional += several
    for keyword in call.keywords:
        if keyword.arg:
            named[keyword.arg] = source(keyword.value)
        else:
            named |= {each.key: each for each in spread(keyword.value) or ()}
    return {**dict(enumerate(positional)), **named}


def _is_unchanged(passing: _Passing, keys: list[Any]) -> bool:
    same = [key for key, by in passing.sources.items() if by and by.is_whole and by.key == key]
    return len(keys) == len(passing.sources) and set(same) == set(keys)


def _inherit(shape: Shape, passings: list[_Passing], text: _Text) -> Shape:
    """Give a mode to each argument that has none, and that is passed on to one that has."""
    found: dict[Key, list[tuple[Use, _Source, Shape]]] = {}
    for inner, _, given in passings:
        for use in *inner.objects, *inner.paths:
            if source := given.get(use.key):
                found.setdefault(source.key, []).append((use, source, inner))
    own = {use.key for use in (*shape.objects, *shape.paths)} | shape.tuples.keys()
    names = {key: name for name, key in shape.keys.items() if type(key) in (int, str)}
    for key in sorted(found.keys() - own, key=str):
        uses, places, inners = zip(*found[key], strict=True)
        if one := _combine(uses, places, text):
            shape.add(one._replace(key=key, name=names.get(key, one.name)))
            if any(each.key in inner.permitting for each, inner in zip(uses, inners, strict=True)):
                shape.permitting.add(key)
    return shape


def _combine(uses: tuple[Use, ...], places: tuple[_Source, ...], text: _Text) -> Use | None:
    """Return the one use that stands for all those of an argument."""
    first, name, modes = uses[0], places[0].node.id, {use.mode for use in uses}
    is_whole = all(place.is_whole for place in places) and name not in text.bound_at
    is_all = is_whole and text.uses.get(name, set()) <= {place.node for place in places}
    is_sure = not (text.has_branches or text.has_loops)
    if not first.mode.is_path:
        is_kept = is_all and len(modes) == 1 and (is_sure or first.mode is not Mode.WRITE)
        depth = min(use.depth + (not at.is_whole) for use, at in zip(uses, places, strict=True))
        return first if is_kept else first._replace(mode=Mode.READ_WRITE, depth=depth)
    updating = {_UPDATING.get(mode, mode) for mode in modes}
    if not is_all or len(updating) > 1:
        return None
    is_kept = is_sure if first.mode in KEEPING else len(modes) == 1
    return first if is_kept else first._replace(mode=updating.pop())
