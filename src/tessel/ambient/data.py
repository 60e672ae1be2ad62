"""The plain data that a setter can reach, for the standard library, NumPy, and what tasks leave.

Most of what changes in a library's globals is caches and counters, which mean nothing. A setting is
what a *setter* stores, so nothing is watched until the user's code comes to one. Its code then says
where to look: globals, and the attributes of those that are objects, classes or thread-locals, and
context variables. A compiled setter has no such code, and is followed through its getter.

Import it before the script's first line. It leaves NumPy for the script to import.
"""

import contextlib
import contextvars
import dis
import gc
import importlib
import inspect
import itertools
import re
import sys
import types
from collections.abc import Iterable, Iterator
from typing import Any

from tessel.ambient.installed.inventory import HARMLESS
from tessel.ambient.installed.places import set_variable
from tessel.ambient.installed.purposes import is_plain
from tessel.ambient.installed.steps import taken
from tessel.ambient.tables import ABSENT, Table, differs, store
from tessel.values import hooks
from tessel.values._guard import Guard
from tessel.values.modules import is_user_module

#: A module's name, a global's, and then attributes and keys. `_CALL` stands for a getter's answer.
Path = tuple[Any, ...]

SETTER = re.compile(
    r"set(_\w+|err|default\w+|first\w+)?|(use|enable|disable|register|configure|reset)(_\w+)?"
    r"|(?!get_|show_|create_)\w*_(context|config)|errstate|field_size_limit"
)
#: Other tables have what these keep, or else it is for each process to choose.
OWN = re.compile(
    r"(tessel|os|posix|sys|_?warnings|logging|atexit|_?signal|threading|asyncio|gc|faulthandler"
    r"|resource|_?locale|_?decimal|copyreg|_?random|_?ctypes|multiprocessing|joblib|IPython|tqdm"
    r"|numpy\.(random|_core)|pandas\._config|xarray\.core\.options|donfig"
    r"|matplotlib(?!\.dates)|numba)\b|.*threads$"
)
_ROUTINES = (types.FunctionType, types.BuiltinFunctionType, types.MethodType, type)
NAME, _CALL = "data", "()"
_HELPER_DEPTH = 3

#: For each watched global: the caches that its setter names, and so probably clears.
_roots: dict[Path, list[Path]] = {}
_fresh: dict[Path, Any] = {}
_noticed: dict[Any, list[Path]] = {}


def notice(function: Any, *, is_done: bool = False) -> bool:
    """Watch what a library's function sets, before it is called. Return whether that is anything.

    If it `is_done`, nobody knows what was there before, so all of that counts as changed.
    """
    if (
        not issubclass(type(function), _ROUTINES)
        and "cython_function" not in type(function).__name__
    ):
        return False
    key = (
        (function.__func__, id(function.__self__))
        if type(function) is types.MethodType
        else function
    )
    if key not in _noticed:
        _noticed[key], caches = _survey(function)
        for root in _noticed[key]:
            watch(root, caches, is_done=is_done)
    return bool(_noticed[key])


def watch(root: Path, caches: Iterable[Path] = (), *, is_done: bool = False) -> None:
    if root not in _roots:
        _fresh.update(() if is_done else _leaves(root, Guard()))
        hooks.state_changed()
    _roots[root] = sorted({*_roots.get(root, ()), *caches})


def roots_of(paths: Iterable[Path]) -> dict[Path, list[Path]]:
    """Return what a worker must `adopt` before it can change these."""
    roots = (path if path[-1] == _CALL else path[:2] for path in paths)
    return {root: _roots.get(root, []) for root in roots}


def adopt(roots: dict[Path, list[Path]]) -> None:
    for root, caches in roots.items():
        importlib.import_module(root[0])
        watch(root, caches)


def find(name: str) -> tuple[Path, Any]:
    """Return the global on the way to a dotted name, and what it names. It imports nothing."""
    parts = name.split(".")
    count = max((n for n in range(1, len(parts)) if ".".join(parts[:n]) in sys.modules), default=0)
    found: Any = sys.modules.get(module := ".".join(parts[:count]))
    for part in parts[count:]:
        found = attribute(found, part)
    return (module, parts[count]), found


def attribute(owner: Any, name: str) -> Any:
    """Look up an attribute without running any of a library's code."""
    if type(owner) is types.ModuleType:
        return vars(owner).get(name)
    found = inspect.getattr_static(owner, name, None)
    return (
        getattr(owner, name) if inspect.isfunction(found) or type(found) is classmethod else found
    )


def _survey(function: Any) -> tuple[list[Path], list[Path]]:
    """Return the globals that a function may set, and the caches that it names."""
    name, module = getattr(function, "__name__", ""), getattr(function, "__module__", None) or ""
    home = sys.modules.get(module)
    if home is None or is_user_module(home) or OWN.match(f"{module}.{name}"):
        return [], []
    is_named = bool(SETTER.fullmatch(name))
    bodies = [inspect.unwrap(body) for body in _bodies(function)]
    if not (bodies := [body for body in bodies if type(body) is types.FunctionType]):
        pairs = (word for word in [*vars(home)] if is_named and _getter(home, word))
        return [(module, word, _CALL) for word in pairs], []
    if not is_named and inspect.isclass(function):
        return [], []
    if not is_named:
        return [(bodies[0].__globals__["__name__"], word) for word in _stored_by(bodies[0])], []
    named = {root: value for body in bodies for root, value in _named_by(body, _HELPER_DEPTH)}
    owner = getattr(function, "__self__", ABSENT)
    named |= {(module, word): owner for word, value in vars(home).items() if value is owner}
    caches = [
        root
        for root, value in named.items()
        if type(value).__name__ == "_lru_cache_wrapper"
        or (type(value) is dict and "cache" in root[1].lower())
    ]
    return [
        root
        for root, value in named.items()
        if not (HARMLESS.search(root[1]) or inspect.isroutine(value) or inspect.ismodule(value))
    ], caches


def _bodies(function: Any) -> list[Any]:
    if inspect.isclass(function):
        return [getattr(function, name, None) for name in ("__init__", "__enter__")]
    return [getattr(function, "__func__", function)]


def _getter(module: Any, setter: str) -> Any:
    """Only a compiled getter is safe to call: one in Python may fix the setting for good."""
    is_pair = SETTER.fullmatch(setter) and re.match("set|field_size", setter)
    getter = vars(module).get(re.sub("^set", "get", setter)) if is_pair else None
    if callable(getter) and not inspect.isfunction(getter) and not OWN.match(setter):
        with contextlib.suppress(Exception):
            return is_plain(getter()) and getter
    return None


def _named_by(function: types.FunctionType, depth: int) -> Iterator[tuple[Path, Any]]:
    """Yield the globals of its own package that a function and its helpers name."""
    module, words = function.__globals__["__name__"], function.__code__.co_names
    defaults = [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
    steps = list(dis.get_instructions(function))
    homes = [module, *(f"{function.__globals__.get('__package__')}.{word}" for word in words)]
    homes += [m.__name__ for m in map(function.__globals__.get, words) if inspect.ismodule(m)]
    own = [h for h in homes if h in sys.modules and h.split(".")[0] == module.split(".")[0]]
    yield from (
        ((module, s.argval), None)
        for s in steps
        if s.opname == "STORE_GLOBAL" and not _counts(steps, s)
    )
    for home in itertools.filterfalse(OWN.match, own):
        for word, value in list(vars(sys.modules[home]).items()):
            if word in words or (type(value) is dict and any(value is each for each in defaults)):
                if type(value) is not types.FunctionType:
                    yield from [((home, word), value)] * _may_change(value, steps)
                elif depth > 1 and _package(helper := inspect.unwrap(value)) == _package(function):
                    yield from _named_by(helper, depth - 1)


def _package(function: Any) -> str:
    return str(getattr(function, "__globals__", {}).get("__name__")).partition(".")[0]


def _may_change(value: Any, steps: list[dis.Instruction]) -> bool:
    """Say whether these steps could change a global's value in place."""
    if inspect.isclass(value):
        return any(step.opname == "STORE_ATTR" for step in steps)
    is_constant = is_plain(value, 0) or isinstance(value, tuple | frozenset)
    return not (is_constant or OWN.match(type(value).__module__))


def _counts(steps: list[dis.Instruction], step: dis.Instruction) -> bool:
    return steps[steps.index(step) - 1].argrepr in ("+=", "-=")


def _stored_by(function: types.FunctionType) -> list[str]:
    """Return the globals that a function stores into, if it takes something and gives nothing."""
    steps, code = list(dis.get_instructions(function)), function.__code__
    words = [(step.opname, step.argval) for step in steps]
    gives = any(
        (name == "RETURN_VALUE" and before != ("LOAD_CONST", None))
        or (name == "RETURN_CONST" and value is not None)
        for before, (name, value) in itertools.pairwise(words)
    )
    if gives or not (
        code.co_argcount or code.co_kwonlyargcount or code.co_flags & inspect.CO_VARKEYWORDS
    ):
        return []
    found = [s.argval for s in steps if s.opname == "STORE_GLOBAL" and not _counts(steps, s)]
    for at, (name, value) in enumerate(words[:-2]):
        one, two = words[at + 1 : at + 3]
        if name == "LOAD_GLOBAL" and (
            one[0] == "STORE_ATTR" or one[1] == "update" or two[0] == "STORE_SUBSCR"
        ):
            found.append(value)
    return list(itertools.filterfalse(HARMLESS.search, found))


def _copy(value: Any, guard: Guard) -> Any:
    """Copy plain data, and have a guard test that it stays the same."""
    if type(value) is dict:
        guard.keep_size(value)
        for key in value:
            guard.keep_entry(value, key)
        return {key: _copy(item, guard) for key, item in value.items()}
    if type(value) in (list, set):
        guard.expect_equal(value.copy, value.copy())
        return type(value)(_copy(item, guard) for item in value)
    return value


def _inside(holder: Any) -> dict[Any, Any]:
    """Return the dict behind a holder's items or attributes."""
    if isinstance(holder, dict):
        return holder
    names = getattr(holder, "__dict__", None)
    names = gc.get_referents(names)[0] if type(names) is types.MappingProxyType else names
    return names if type(names) is dict else {}


def _leaves(path: Path, guard: Guard, holder: Any = None) -> Iterator[tuple[Path, Any]]:
    """Yield a copy of each piece of plain data at or under a path."""
    if path[-1] == _CALL:
        getter = _getter(sys.modules[path[0]], path[1])
        guard.expect_equal(getter, answer := getter())
        yield path, answer
        return
    names = _inside(sys.modules[path[0]] if holder is None else holder)
    guard.keep_entry(names, path[-1])
    value = dict.get(names, path[-1], ABSENT)
    if type(value) is contextvars.ContextVar:
        context = value
        guard.expect_same(lambda: context.get(ABSENT), value := context.get(ABSENT))
    is_holder = len(path) == 2 and inspect.isclass(value)
    if is_plain(value) and not is_holder:
        yield path, _copy(value, guard)
    elif len(path) < 4 and not inspect.ismodule(value):
        guard.keep_size(inside := _inside(value))
        for key, item in list(dict.items(inside)):
            is_method = is_holder and hasattr(item, "__get__")
            if type(key) is str and not (is_method or HARMLESS.search(key)):
                yield from _leaves((*path, key), guard, value)


def _write(_: Any, path: Path, value: Any) -> None:
    adopt(roots_of([path]))
    holder: Any = sys.modules[path[0]]
    if path[-1] == _CALL:
        setter = vars(holder)[path[1]]
        if type(value) is dict:
            setter(**value)
        else:
            setter(*value) if type(value) is tuple else setter(value)
        return
    for key in path[1:-1]:
        holder = dict.get(_inside(holder), key)
    old: Any = dict.get(_inside(holder), path[-1])
    if type(old) is contextvars.ContextVar:
        set_variable(old, value)
    elif type(old) is type(value) in (dict, list, set):  # Others may hold it too.
        old.clear()
        (old.extend if type(old) is list else old.update)(_copy(value, Guard()))
    elif inspect.isclass(holder):
        delattr(holder, path[-1]) if value is ABSENT else setattr(holder, path[-1], value)
    else:
        store(_inside(holder), path[-1], _copy(value, Guard()))
    for module, name in _roots.get(path[:2], ()):
        if (cache := getattr(sys.modules.get(module), name, None)) is not None:
            cache.clear() if type(cache) is dict else cache.cache_clear()


def _read(guard: Guard) -> dict[Path, Any]:
    return dict(leaf for root in list(_roots) for leaf in _leaves(root, guard))


def _is_changed(_: Any, path: Path, value: Any) -> bool:
    """A worker that has taken a library's steps no longer has it as it was."""
    has_steps = any(step.package == path[0].partition(".")[0] for step in taken)
    return (has_steps and value is not ABSENT) or differs(value, _fresh.get(path, ABSENT))


TABLE = Table(
    "sys",
    lambda _: _read(Guard()),
    _write,
    _is_changed,
    lambda _, guard: _read(guard),
)
