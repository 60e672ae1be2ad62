"""The hooks that `gating.library_calls` puts into the user's code.

Each gets the root of its expression, if that is an imported name or a parameter.
"""

import functools
import inspect
import operator
import sys
import types
from collections.abc import Callable
from typing import Any

from tessel.ambient import data, patches
from tessel.ambient.installed import _around, packages, settings, ways
from tessel.ambient.installed.steps import ENTER, SEEDS
from tessel.script.ambient.installed import draws, history, watching
from tessel.script.ambient.installed.watching import Call, Callee, Origin, Watch
from tessel.usercode.gating import _hooks
from tessel.values.errors import CannotTravel

_METHODS = types.MethodType, types.BuiltinMethodType
_CONTAINERS = list, dict, set
_callees: dict[object, Callee] = {}
_open: dict[int, "_Block"] = {}  # By the id of the manager.
_passed_over: dict[int, Any] = {}  # Roots that lead to no surveyed library, by id.

Before = Callable[[Call], Callable[..., object] | None]


def for_effect(function: Any, root: Any) -> Any:
    """For a call whose result may be of little use."""
    return _wrap(function, root, _watch_effect)


def for_statement(function: Any, root: Any, line: str = "") -> Any:
    return _wrap(function, root, _watch_statement, line)


def for_use(function: Any, root: Any) -> Any:
    """For any other call."""
    if history.seeded and (package := packages.of(root)):
        draws.before_use(package, _place(1))
    return function


def for_passed(function: Any, root: Any) -> Any:
    """The same for a parameter or a loop's variable, which is seldom a library's."""
    inner = _hooks.unchecked(function)
    if (
        type(root) in _CONTAINERS
        and type(inner) is types.BuiltinMethodType
        and inner.__self__ is root
    ):
        return function
    if type(inner) in _METHODS and not issubclass(type(inner.__self__), type | types.ModuleType):
        is_librarys = _is_held(root)
    else:
        is_librarys = type(inner) is functools.partial or packages.is_definition(inner)
    root = root if is_librarys and root is not inner else None
    return _wrap(function, root, _watch_statement) if is_librarys else function


def _watch_effect(call: Call) -> Callable[..., None] | None:
    return Watch(call).end if watching.is_worth_a_look(call) else None


def _watch_statement(call: Call) -> Callable[..., None] | None:
    call.is_statement = True
    return _watch_effect(call)


def _is_held(item: Any) -> bool:
    if type(item) is types.ModuleType:
        return bool(packages.of(item))
    return packages.has_instances(type(item)) and (
        id(item) in watching.kept
        or id(item) in packages.held_objects()
        or id(item) in watching.origins
    )


def for_block(function: Any, root: Any) -> Any:
    """For a call whose result may be entered. Some managers make their change at once."""

    def before(call: Call) -> Callable[..., None]:
        settings.look()
        is_known = call.callee.is_block and watching.way_to(call.start)
        watch = Watch(call) if not is_known and watching.is_worth_a_look(call) else None

        def after(*results: Any) -> None:
            changes = watch.changes() if watch else None
            if watch and (watch.effects.keeps or watch.effects.read):
                call.callee.is_done_with = True
            call.way = call.way or watching.way_to(call.start)
            is_manager = results and hasattr(type(results[0]), "__exit__")
            if is_manager and call.way and not call.callee.is_done_with:
                is_change = bool(is_known or (changes and changes.is_any))
                call.callee.is_block |= is_change
                if is_change:
                    settings.excuse()
                watching.remember(Origin(results[0], call, is_change))

        return after

    return _wrap(function, root, before)


def for_value(function: Any, root: Any) -> Any:
    """For a call that may give one of the library's own objects."""
    return _wrap(function, root, _note_origin(is_decorator=False))


def for_decorator(function: Any, root: Any) -> Any:
    return _wrap(function, root, _note_origin(is_decorator=True))


@functools.cache
def _note_origin(*, is_decorator: bool) -> Before:
    def before(call: Call) -> Callable[..., None]:
        def after(*results: Any) -> None:
            if not results or isinstance(results[0], str | int | float | None):
                return
            is_shared = sys.getrefcount(results[0]) > 3 and not inspect.isclass(call.function)
            if is_shared or is_decorator:
                call.way = watching.way_to(call.start)
                watching.remember(Origin(results[0], call, is_shared=is_shared))

        return after

    return before


def leaving(manager: Any) -> Any:
    """For the owner of an `__exit__` that the user's code calls by name."""
    return _open.get(id(manager), manager)


def entering(manager: Any) -> Any:
    origin = watching.origins.get(id(manager))
    return _Block(origin) if origin and hasattr(type(manager), "__exit__") else manager


class _Block:
    def __init__(self, origin: Origin) -> None:
        self._origin, self._manager = origin, origin.item
        self._block: history.Block | None = None

    def __enter__(self) -> Any:
        entered = watching.enter_block(self._origin)
        watching.origins.pop(id(self._manager), None)
        try:
            value = type(self._manager).__enter__(self._manager)
        except BaseException:
            if block := entered():
                history.leave(block)
            raise
        self._block = entered()
        if self._block:
            self._block.value, _open[id(self._manager)] = value, self
        return value

    def __exit__(self, *details: Any) -> Any:
        settings.look()
        try:
            return type(self._manager).__exit__(self._manager, *details)
        finally:
            if self._block:
                history.leave(self._block)
                _open.pop(id(self._manager), None)
            if self._block and self._block.at is not None:  # It may be entered again.
                settings.excuse()
                watching.remember(self._origin)


def decorating(decorator: Any) -> Any:
    """A decorator may register what it is given, or run it inside a block."""
    origin = watching.origins.get(id(decorator))
    if origin and hasattr(type(decorator), "__exit__"):
        return _around.around(decorator, functools.partial(_note_block, origin.call))
    return _wrap(decorator, None, _watch_registration)


def _note_block(call: Call, args: tuple[Any, ...], _: object) -> None:
    if code := getattr(inspect.unwrap(args[0]), "__code__", None):
        try:
            history.decorated.setdefault(code, []).insert(0, watching.step_of(call, ENTER))
        except CannotTravel:
            history.give_up(call.callee.package, f"{call.line} is a block that cannot be sent")
        history.needs_a_look[:] = [None]


def _watch_registration(call: Call) -> Callable[..., None] | None:
    if not watching.is_worth_a_look(call):
        return None
    before, watch = dict(getattr(call.args[0], "__dict__", {})), Watch(call)

    def after(*results: Any) -> None:
        is_same = results and results[0] is call.args[0]
        if is_same and before == getattr(results[0], "__dict__", {}):
            return watch.end(*results)
        watch.effects.end()
        call.callee.is_done_with = bool(results)

    return after


def assigning(owner: Any, root: Any) -> Any:
    """For the owner of an attribute or item that is assigned to or deleted."""
    package = "" if id(root) in _passed_over else _package_of(owner, owner, root)
    return _Owner(owner, package) if package else owner


def assigning_passed(owner: Any, root: Any) -> Any:
    return assigning(owner, root) if _is_held(root) else owner


class _Owner:
    __slots__ = ("_owner", "_package")

    def __init__(self, owner: Any, package: str) -> None:
        object.__setattr__(self, "_owner", owner)
        object.__setattr__(self, "_package", package)

    def __getattribute__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_owner"), name)

    def __getitem__(self, key: Any) -> Any:
        return object.__getattribute__(self, "_owner")[key]

    def __setattr__(self, name: str, value: Any) -> None:
        _assign(self, setattr, name, value)

    def __delattr__(self, name: str) -> None:
        _assign(self, delattr, name)

    def __setitem__(self, key: Any, value: Any) -> None:
        _assign(self, operator.setitem, key, value)

    def __delitem__(self, key: Any) -> None:
        _assign(self, operator.delitem, key)


def _assign(proxy: _Owner, operation: Any, *args: Any) -> None:
    owner, package = (object.__getattribute__(proxy, name) for name in _Owner.__slots__)
    method, line = f"__{operation.__name__}__", _line(2)
    callee = _callee((type(owner), method, line), package)
    args = _hooks.deep[args]
    call = Call(callee, operation, owner, ((ways.ATTRIBUTE, method),), args, {}, line, True)
    is_patch = operation is setattr and patches.follows(owner, args[0])
    if is_patch:
        settings.look()
        operation(owner, *args)
        return settings.excuse()
    if not watching.is_worth_a_look(call):
        return operation(owner, *args)  # type: ignore[no-any-return]
    watch = Watch(call)
    try:
        operation(owner, *args)
    except BaseException:
        watch.end()
        raise
    watch.end(None)


def _wrap(checked: Any, root: Any, before: Callable[[Call], Any], line: str = "") -> Any:
    if id(root) in _passed_over:
        return checked
    function, first, named = _hooks.unchecked(checked), (), {}
    if type(function) is functools.partial:
        first, named, function = function.args, function.keywords, function.func
    owner = function.__self__ if type(function) in _METHODS else None
    owner = None if issubclass(type(owner), types.ModuleType) or _is_capsule(owner) else owner
    inner = getattr(function, "__func__", function) if type(function) in _METHODS else function
    if not (package := _package_of(inner if owner is None else owner, inner, root)):
        return checked
    name = (
        getattr(inner, "__name__", "") if owner is not None or packages.is_definition(inner) else ""
    )
    if name.endswith("threads"):  # A task gets those of its `cores`.
        return checked
    # An object with a `__getattr__` may answer to any name.
    code = None if hasattr(type(inner), "__getattr__") else getattr(inner, "__code__", None)
    key = (code or type(inner), name, _class_of(owner, inner))
    callee, line = _callee(key, package), line or _line(2)
    if history.seeded and not SEEDS.search(name):
        draws.before_use(package, _place(2))
    if callee.is_done_with:
        return checked
    move = () if owner is None else ((ways.ATTRIBUTE, name),)
    is_named = bool(data.SETTER.fullmatch(name))

    def begin(args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        args, kwargs = _hooks.deep[first + args], _hooks.deep[named | kwargs]
        return before(Call(callee, function, owner, move, args, kwargs, line, is_named))

    return _around.around(checked, begin)


def _is_capsule(owner: Any) -> bool:
    """pybind11 binds its functions to a record of their own."""
    return "capsule" in (name := type(owner).__name__.lower()) or "function_record" in name


def _class_of(owner: Any, function: Any) -> object:
    if owner is None:
        name = getattr(function, "__qualname__", "")
        return packages.module_of(function), name if type(name) is str else ""
    return owner if issubclass(type(owner), type) else type(owner)


def _package_of(owner: Any, function: Any, root: Any) -> str:
    """An object of the standard library's, such as a dict, is a library's if that is the root."""
    if package := packages.of(owner):
        return package
    if root is not None and (
        (root is function and packages.is_definition(root) and not inspect.isclass(root))
        or _is_other_library(root)
    ):
        _passed_over[id(root)] = root
    is_plain = packages.is_plain_python(packages.module_of(owner))
    return packages.of(root) if is_plain and root is not None else ""


def _is_other_library(root: Any) -> bool:
    """Say whether nothing under a module is surveyed, as under `os` or `numpy`."""
    name = packages.module_of(root) if type(root) is types.ModuleType else ""
    return name.partition(".")[0] in (*sys.stdlib_module_names, "numpy", "tessel")


def _callee(key: object, package: str) -> Callee:
    return _callees.setdefault(key, Callee(package))


def _place(depth: int) -> object:
    frame = sys._getframe(depth + 1)
    return frame.f_code.co_filename, frame.f_lineno, frame.f_lasti


def _line(depth: int) -> str:
    frame = sys._getframe(depth + 1)
    return f"{frame.f_code.co_filename}:{frame.f_lineno}"
