"""Whether a change in a library is to a setting, or to what each process makes for itself.

The change alone does not tell, so this looks at how the library's functions store into that place.
One that stores what it was given is a setter. One that looks first, and computes what is missing,
fills a cache. One that adds to a count which no function gives out only keeps statistics.

This says what the script sends, and which of a task's changes are watched: see `readers`.
"""

import ast
import builtins
import dis
import enum
import functools
import inspect
import linecache
import os
import re
import sys
import tokenize
import types
from collections.abc import Collection, Iterator
from typing import Any, NamedTuple

from tessel.ambient.installed import packages, places
from tessel.ambient.installed.inventory import HARMLESS, STEPPED, Change, is_same
from tessel.ambient.tables import ABSENT
from tessel.values import hooks
from tessel.values.modules import find_import, is_user_class, is_user_file

_PLAIN = str, bytes, int, float, complex, types.NoneType, enum.Enum, os.PathLike
_DEFINITIONS = type, types.FunctionType, types.BuiltinFunctionType
_ADDING, _STORING = {"append", "add", "extend", "insert"}, {"update", "setdefault", "set"}
_CONSTRUCTORS = "__init__", "__new__", "__setstate__", "__post_init__"
BY_NAME = frozenset({"getattr", "vars", "__dict__", "__getattribute__"})
_ENDS = places.WHOLE, places.CELLS
_MANGLED = re.compile(r"^_[A-Za-z]\w*?(?=__)")  # What Python puts before a class's `__name`.
_found: dict[tuple[str, frozenset[str]], tuple[list["_Store"], bool]] = {}


class _Store(NamedTuple):
    is_given: bool  #: Whether it stores a parameter, which is not just the entry's key.
    is_tested: bool  #: Whether its function first looks at the place.
    adds: bool
    is_fixed: bool  #: Whether the value depends on no local variable.
    constant: Any
    is_inside: bool  #: Whether it is to an entry of what the place holds.
    is_own: bool  #: Whether it is a method's, to its own object.
    is_derived: bool  #: Whether the value is worked out from such a parameter.
    is_certain: bool  #: Whether it is under no condition.


Functions = dict[str, list[types.FunctionType]]  #: See `Inventory`.


def is_setting(change: Change, functions: Functions) -> bool:
    old, new, name = change.old, change.new, str(change.path[-1])
    if change.is_harmless or _is_late_import(old, new, name):
        return False
    if places.is_array(type(change.owner)):  # To send scratch space does no harm, but a stop does.
        return not hooks.in_worker or is_callers(change, functions)
    if _is_public_frame(change):
        return True
    if type(change.owner) in places.SEQUENCES:
        old = () if old is STEPPED else old
        had = set(map(id, old))
        new = [each for each in new if id(each) not in had]
        old = ABSENT if len(change.new) > sum(each is not None for each in old) else old
    if "cached" in type(inspect.getattr_static(type(change.owner), name, None)).__name__.lower():
        return False
    if new is ABSENT:
        return is_plain(old) and not _is_librarys_code(old)
    if _is_librarys_code(new) and (old is ABSENT or old is None or _is_local(new)):
        return False
    if (old is ABSENT or old is None) and _is_changed_copy(change):
        return True
    stores, is_returned = _stores_of(change, functions), _stores_into(change, functions)[1]
    if _is_private(change.path) and (old is ABSENT or old is None or not is_plain(new)):
        return any(store.is_given and store.is_own for store in stores)
    if any(map(_is_setters, stores)):
        return True
    if not stores:  # It was stored by `setattr`, or under another name.
        is_option = places.is_public(change.path) and packages.has_instances(type(change.owner))
        is_entry = is_option or (type(change.owner) is dict and type(change.path[-1]) is str)
        return is_plain(new) and (old is not ABSENT or (is_entry and isinstance(new, _PLAIN)))
    if not is_plain(new) and (type(new) is not type(old) or callable(new)):
        return False
    return any(
        is_returned if store.adds else not store.is_fixed or (old is not ABSENT and is_plain(new))
        for store in stores
        if not store.is_tested
    )


def is_callers(change: Change, functions: Functions) -> bool:
    """Say whether a setting cannot be one that its library chooses for itself as it starts."""
    if change.owner is None or _is_public_frame(change):
        return True
    if places.is_array(type(change.owner)):
        stores = _stores_into(change, functions)[0]
        return places.is_public(change.path) or any(store.is_given for store in stores)
    if type(change.owner) in (list, set) and _is_for_finalizer(change.path, functions):
        return False
    is_first = change.old is ABSENT or change.old is None
    is_option = is_plain(change.new) and not (
        callable(change.new) or type(change.new) in (list, set)
    )
    if _is_changed_copy(change) if is_first else is_option:
        return True
    if change.new is ABSENT:
        return places.is_public(change.path)
    if not (stores := _stores_of(change, functions)):
        return places.is_public(change.path) and not isinstance(change.owner, dict | list | set)
    is_lazy = any(store.is_tested and not store.is_given for store in stores)
    if is_lazy or (is_first and _is_private(change.path)):
        return False
    return any(map(_is_setters, stores))


def is_chosen(change: Change, functions: Functions) -> bool:
    """Say whether what is no setting depends on an argument that is not its key."""
    return any(store.is_given or store.is_derived for store in _stores_of(change, functions))


def is_registered(change: Change, functions: Functions) -> bool:
    """Say whether what is no setting is the user's own code, or an entry that a caller chose."""
    new = change.new
    if change.is_harmless or not is_plain(new):
        return False
    held = new.values() if type(new) is dict else new if type(new) is list else [new]
    files = (each.__code__.co_filename for each in held if type(each) is types.FunctionType)
    if any(is_user_file(file) for file in files if not file.startswith("<")):
        return True
    is_entry = isinstance(change.owner, dict) and type(change.path[-1]) is str
    is_users = is_user_class(new) if isinstance(new, type) else places.is_public(change.path)
    if not (is_entry and is_users) or _is_librarys_code(new):
        return False
    # If no function of the library's stores there, it has handed its table out.
    return is_chosen(change, functions) or not _stores_into(change, functions)[0]


def _is_late_import(old: Any, new: Any, name: str) -> bool:
    """Say whether a library's definition has replaced its own dotted name, or a proxy for it."""
    if not issubclass(type(new), _DEFINITIONS):
        return False
    if type(old) is str:
        module, _, name = old.rpartition(".")
        return packages.names_of(sys.modules.get(module)).get(name) is new
    return new.__name__ == name and packages.has_instances(type(old)) and _is_librarys_code(new)


def _is_public_frame(change: Change) -> bool:
    cls = type(change.new)
    return type(change.old) is cls and places.is_frame(cls) and places.is_public(change.path)


def _is_for_finalizer(path: places.Path, functions: Functions) -> bool:
    """Each process has its own list of what it must clear up."""
    codes = (each.__code__ for each in functions.get(path[0].partition(".")[0], ()))
    return any(code.co_name == "__del__" and path[-2] in code.co_names for code in codes)


def _is_setters(store: _Store) -> bool:
    return store.is_given or (store.is_derived and not store.is_tested)


def _stores_of(change: Change, functions: Functions) -> list[_Store]:
    """Return those that could have made a change."""
    is_entry = isinstance(change.owner, dict)
    is_whole = not is_entry and change.path[-1] == places.WHOLE
    return [
        store
        for store in _stores_into(change, functions)[0]
        if store.constant is ABSENT or store.adds or is_same(store.constant, change.new)
        if is_whole or store.is_inside == is_entry
    ]


def may_store_global(function: types.FunctionType) -> bool:
    code, names = function.__code__, function.__globals__
    words = (word for word in code.co_names if word in names and not HARMLESS.search(word))
    return any(
        store.is_given or not (store.is_tested or store.adds)
        for word in words
        if not (callable(names[word]) or inspect.ismodule(names[word]))
        for store in _read(code, word)[0]
    )


def is_plain(value: Any, depth: int = 6) -> bool:
    if type(value) in (dict, list, set, tuple, frozenset):
        items = [*value, *value.values()] if type(value) is dict else value
        return depth > 0 and all(is_plain(item, depth - 1) for item in items)
    is_atom = issubclass(type(value), (*_PLAIN, *_DEFINITIONS))
    return is_atom or type(value).__module__ in ("numpy.dtypes", "datetime")


def _is_private(path: places.Path) -> bool:
    """Say whether it leads through an object's private attribute, where most lazy values lie."""
    ends = (at for at, key in enumerate(path) if at > 1 and str(key).startswith("_"))
    return any(not issubclass(type(places.find(path[:at])), type | dict) for at in ends)


def _is_librarys_code(value: Any, depth: int = 3) -> bool:
    """A library registers its own plug-ins as it starts, which may be long after its import."""
    if type(value) in (dict, list, set, tuple) and depth:
        items = value.values() if type(value) is dict else value
        return any(_is_librarys_code(item, depth - 1) for item in items)
    value = value.func if type(value) is functools.partial else value
    cells = (value.__closure__ or ()) if type(value) is types.FunctionType else ()
    held = (places.entries(cell)[places.WHOLE] for cell in cells if _is_local(value))
    return callable(value) and all(map(packages.of, (value, *filter(callable, held))))


def _is_local(value: Any) -> bool:
    if type(value) in (list, tuple):
        return any(map(_is_local, value))
    if issubclass(type(value), type):
        return find_import(value) is None or "." in value.__qualname__
    return type(value) is types.FunctionType and "<locals>" in value.__code__.co_qualname


def _is_changed_copy(change: Change) -> bool:
    """A thread may get its own copy of the defaults in the very call that changes one."""
    if type(change.new) is not dict or not change.new or not is_plain(change.new):
        return False
    others = (each for each in vars(sys.modules[change.path[0]]).values() if type(each) is dict)
    twins = [each for each in others if each is not change.new and [*each] == [*change.new]]
    return bool(twins) and not any(is_same(each, change.new) for each in twins)


def named_part(path: places.Path) -> places.Path:
    """Leave out the keys at its end, which no code need spell."""
    while isinstance(places.find(path[:-1]), dict | list | tuple) or str(path[-1]) in _ENDS:
        path = path[:-1]
    return path


def modules_near(path: places.Path) -> frozenset[str]:
    return frozenset({path[0], *(str(cls.__module__) for cls in classes_at(path[:-1]))})


def classes_at(path: places.Path) -> tuple[type, ...]:
    owner = places.find(path)
    return inspect.getmro(owner if issubclass(type(owner), type) else type(owner))


def only_makes(code: types.CodeType, name: str) -> bool:
    """Say whether a function that names a place takes nothing from it that a caller has chosen."""
    stores, is_returned = _read(code, _MANGLED.sub("", name))
    uses = [step.opname for step in dis.get_instructions(code) if step.argval == name]
    uses = [use for use in uses if use.endswith("GLOBAL")] or uses
    loads = [use for use in uses if use.endswith(("GLOBAL", "ATTR", "DEREF")) and "LOAD" in use]
    if len(loads) + uses.count("LOAD_METHOD") <= sum(store.is_inside for store in stores):
        return "globals" not in code.co_names and bool(uses or stores)
    if not stores:
        return False
    if not any(store.is_given or store.is_derived for store in stores):
        is_lazy = stores[0].is_tested and not any(store.adds for store in stores)
        if is_lazy or (code.co_name.startswith("_") and all(store.is_fixed for store in stores)):
            return True
    if any(store.is_certain and store.is_inside and store.is_given for store in stores):
        gives = any(isinstance(node, ast.Return) and node.value for node in nodes_of(code))
        stores = [store for store in stores if gives or store.is_certain]  # It only registers.
    comes_first = "STORE" in uses[0] or all(each.is_inside and not each.adds for each in stores)
    return comes_first and not is_returned and any(store.is_certain for store in stores)


def _stores_into(change: Change, functions: Functions) -> tuple[list[_Store], bool]:
    """Also return whether any function gives out what is there."""
    path = named_part(change.path)
    name, near = path[-1], modules_near(path)
    if (name, near) not in _found:
        homes = {module.partition(".")[0] for module in near}
        codes = {
            code: each.__globals__.get("__name__") in near
            for function in (function for home in homes for function in functions.get(home, ()))
            for each in {function, getattr(function, "__wrapped__", function)}
            if type(each) is types.FunctionType
            if name in (code := each.__code__).co_names or name in code.co_freevars
        }
        word = _MANGLED.sub("", str(name))
        sights = [_read(code, word) for code, is_near in codes.items() if is_near]
        if not any(stores for stores, _ in sights):
            sights = [_read(code, word) for code in codes]
        stores = [store for each, _ in sights for store in each]
        _found[name, near] = stores, any(is_returned for _, is_returned in sights)
    return _found[name, near]


def nodes_of(code: types.CodeType) -> list[ast.AST]:
    try:
        # `getsource` would look at every module's file, and the task would seem to read the script.
        lines = linecache.getlines(code.co_filename)[code.co_firstlineno - 1 :]
        text = "".join(inspect.getblock(lines)) or "pass"
        return [*ast.walk(ast.parse(f"if 1:\n{text}" if text[0].isspace() else text))]
    except (SyntaxError, tokenize.TokenError):
        return []


def asked_for(name: str, nodes: list[ast.AST], helpers: Collection[str] = ()) -> set[str]:
    """Return the words for objects that some code may ask for an attribute, given as text."""
    parts, others = list[ast.AST](), set[ast.AST]()
    for node in nodes:
        match node:
            case (
                ast.Compare(ast.Constant(key), _, [table])
                | ast.Subscript(table, ast.Constant(key))
                | ast.Call(ast.Attribute(table), [ast.Constant(key), *_])
                | ast.Attribute(table, "update" as key)
            ) if key != name:
                others.add(table)
            case ast.Call(ast.Name("getattr"), [_, ast.Constant(key), *_]) if key != name:
                pass
            case ast.Call(ast.Name(way), [owner, *_]) | ast.Attribute(owner, way) if way in BY_NAME:
                parts += () if node in others else ast.walk(owner)
            case ast.Call(ast.Name(way), given) if way in helpers:
                parts += given
    return {getattr(part, "id", "") or getattr(part, "attr", "") for part in parts} - {""}


@functools.cache
def takes_whole(code: types.CodeType, name: str) -> bool:
    """Say whether a function does more with a table than look up, store and drop single keys."""
    nodes, keyed = nodes_of(code), set[ast.AST]()
    for node in nodes:
        match node:
            case ast.Subscript(table) | ast.Compare(_, [ast.In() | ast.NotIn()], [table]):
                keyed.add(table)
            case ast.Attribute(table, "get" | "setdefault" | "pop" | "clear") | ast.Assign([table]):
                keyed.add(table)
            case ast.If(test):  # As to see if it is full.
                keyed.update(ast.walk(test))
    return any(_is_named(node, _MANGLED.sub("", name)) for node in nodes if node not in keyed)


@functools.cache
def _read(code: types.CodeType, name: str) -> tuple[list[_Store], bool]:
    nodes, arguments = nodes_of(code), inspect.getargs(code)
    given = {*arguments.args, arguments.varargs, arguments.varkw} - {"self", "cls"}
    for loop in (node for node in nodes if isinstance(node, ast.For)):  # As over `kwargs.items()`.
        given |= _names(loop.target) if _names(loop.iter) <= given else set()
    writes = [write for node in nodes for write in _writes(node)]
    writes = [(*_split(target, name), value, adds) for target, value, adds in writes]
    is_tested = _is_tested(nodes, name)
    branches = (node for node in nodes[2:] if isinstance(node, ast.If | ast.For | ast.Match))
    optional = {each for node in branches for each in ast.walk(node)}
    methods, stores = [node.func for node in nodes if isinstance(node, ast.Call)], []
    for place, keys, value, adds in writes:
        is_own = isinstance(place, ast.Attribute) and _names(place) == {"self"} and not keys
        if place and not (is_own and code.co_name in _CONSTRUCTORS):
            words = _names(value) - (vars(builtins).keys() - given)
            is_bare = not any(isinstance(n, ast.Attribute | ast.BinOp) for n in ast.walk(value))
            is_given = is_bare and words <= given and not words <= set().union(*map(_names, keys))
            is_fixed = words.isdisjoint((*code.co_varnames, *code.co_cellvars))
            constant = value.value if isinstance(value, ast.Constant) else ABSENT
            is_inside = bool(keys) or any(getattr(call, "value", None) is place for call in methods)
            sources = _sources(words, nodes) - _sources(set().union(*map(_names, keys)), nodes)
            is_count = adds and not is_inside
            kind = is_inside, _names(place) == {"self"}, bool(sources & given) and not is_count
            stores.append(
                _Store(is_given, is_tested, adds, is_fixed, constant, *kind, place not in optional)
            )
    results = (node.value for node in nodes if isinstance(node, ast.Return) and node.value)
    return stores, any(_split(result, name)[0] for result in results)


def _sources(names: set[str], nodes: list[ast.AST]) -> set[str]:
    """Return these variables of a function, and those that they are worked out from."""
    found = set(names)
    for node in nodes[:0:-1] * 2:
        if isinstance(node, ast.FunctionDef) and node.name in found:
            found |= _names(node)
        elif isinstance(node, ast.Assign) and getattr(node.targets[0], "id", "") in found:
            found |= _names(node.value)
    return found


def _is_tested(nodes: list[ast.AST], name: str) -> bool:
    """Say whether a function branches on what the place holds, or tries to look it up."""

    def reads(part: ast.AST) -> bool:
        return any(_is_named(each, word) for each in ast.walk(part) for word in words)

    words = {name}
    for node in nodes:
        if isinstance(node, ast.Assign) and reads(node.value):
            words |= {t.id for t in node.targets if isinstance(t, ast.Name)}
    tests = [node.test for node in nodes if isinstance(node, ast.If | ast.IfExp | ast.While)]
    tests += [node.values[0] for node in nodes if isinstance(node, ast.BoolOp)]
    tried = [node.body[0] for node in nodes if isinstance(node, ast.Try) and node.handlers]
    return any(map(reads, (*tests, *tried)))


def _writes(node: ast.AST) -> Iterator[Any]:
    """Yield each target, its value, and whether that is added to what is there."""
    match node:
        case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)):
            yield from ((*pair, False) for pair in zip(targets, values, strict=False))
        case ast.Assign(targets, value):
            yield from (
                (t, value, False) for each in targets for t in getattr(each, "elts", [each])
            )
        case ast.AnnAssign(target, _, ast.expr() as value) | ast.AugAssign(target, _, value):
            yield target, value, isinstance(node, ast.AugAssign)
        case ast.Call(ast.Attribute(owner, verb), args, keywords) if verb in _ADDING | _STORING:
            for value in [*args, *(keyword.value for keyword in keywords)][-1:]:
                yield owner, value, verb in _ADDING or verb == "setdefault"


def _split(target: ast.expr, name: str) -> tuple[ast.expr | None, list[ast.expr]]:
    """Return the place and the keys of an expression such as `self.name[a][b]`."""
    keys = []
    while isinstance(target, ast.Subscript):
        keys.append(target.slice)
        target = target.value
    return target if _is_named(target, name) else None, keys


def _is_named(node: ast.AST, name: str) -> bool:
    return name in (getattr(node, field, None) for field in ("id", "attr", "value"))


def _names(node: ast.AST) -> set[str]:
    return {each.id for each in ast.walk(node) if isinstance(each, ast.Name)}
