"""Steps that the user's code took before Tessel was imported, and which nothing has watched.

Only its text is left. A statement that has surely run once, with arguments that are still known,
becomes a step. After any other that may have changed a library, its tasks run in the script.
What a call has changed on the side is found by comparing its library with a new process's.
"""

import ast
import collections
import contextlib
import os
import re
import subprocess
from collections.abc import Iterable, Iterator
from typing import Any

from tessel.ambient import data, patches
from tessel.ambient.installed import packages, settings, ways
from tessel.ambient.installed.steps import CALL, SEEDS
from tessel.ambient.installed.surveys import Survey
from tessel.intercept import observer
from tessel.paths.hooks import unwatched
from tessel.script.ambient.installed import history, watching
from tessel.script.gating.library_calls import Places, chain
from tessel.values.errors import CannotTravel

_LITERAL = (
    *(ast.Constant, ast.Name, ast.Attribute, ast.List, ast.Tuple, ast.Set, ast.Dict),
    *(ast.UnaryOp, ast.BinOp, ast.Subscript, ast.operator, ast.unaryop, ast.expr_context),
)
_DEFINITIONS = ast.FunctionDef, ast.AsyncFunctionDef
_compared: set[str] = set()  # Packages.


def catch_up(body: list[ast.stmt], names: dict[str, Any], file: str, *, is_sure: bool) -> None:
    """`is_sure` says whether each of these statements has run, with `names` as its globals."""
    tree = ast.Module(body, [])
    _look_back(may_have_run(tree), names, file)
    libraries = {name for name, item in names.items() if packages.of(item)}
    imports = (node for node in ast.walk(tree) if isinstance(node, ast.Import | ast.ImportFrom))
    imported = {a.asname or a.name.partition(".")[0] for node in imports for a in node.names}
    if not imported & libraries:
        return
    places, stores = Places(tree, imported & libraries, is_whole=False), _stores(tree)
    direct = {getattr(statement, "value", None) for statement in body} if is_sure else set()
    for node in may_have_run(tree):
        line = f"{file}:{getattr(node, 'lineno', 0)}"
        if isinstance(node, ast.Call) and places.is_for_effect(node):
            if package := _package_called(node, names):
                is_known = node in direct and all(_is_known(each, stores) for each in _given(node))
                if not (is_known and _add_call(node, names, package, line)):
                    _give_up(package, line)
        elif places.is_assigned(node) and not _is_patch(node, names):
            if package := _package_assigned(node, names):
                _give_up(package, line)
        elif isinstance(node, (*_DEFINITIONS, ast.ClassDef)) and node.name in names:
            _add_registrations(node, names, line)


def _look_back(nodes: list[ast.AST], names: dict[str, Any], file: str) -> None:
    """A package that a function imports for itself may have been called too."""
    calls = (node.func for node in nodes if isinstance(node, ast.Call))
    used = {packages.of(item) for function in calls for item in _found(function, names)}
    for node in nodes:
        if isinstance(node, ast.Import | ast.ImportFrom):
            own = (a for a in node.names if (a.asname or a.name.partition(".")[0]) not in names)
            used |= {(getattr(node, "module", "") or a.name).partition(".")[0] for a in own}
    if wanted := packages.used_by(filter(packages.is_surveyed, used)) - _compared:
        _compared.update(wanted)
        try:
            with observer.paused(), unwatched:
                settings.look_back(wanted)
        except subprocess.CalledProcessError:
            for package in wanted:
                _give_up(package, file)


def find(node: ast.expr, names: dict[str, Any]) -> Any:
    """Look up a dotted name without running any code."""
    if isinstance(node, ast.Attribute):
        return data.attribute(find(node.value, names), node.attr)
    return names.get(node.id) if isinstance(node, ast.Name) else None


def may_have_run(tree: ast.AST) -> list[ast.AST]:
    """Return what may have run, in order. A function may have, if such code calls it."""
    functions = {node.name: node for node in ast.walk(tree) if isinstance(node, _DEFINITIONS)}

    def inside(parents: Iterable[ast.AST]) -> Iterator[ast.AST]:
        for node in parents:
            yield node
            if isinstance(node, ast.Call) and getattr(node.func, "id", "") in functions:
                yield from inside(functions.pop(node.func.id).body)  # type: ignore[attr-defined]
            if not isinstance(node, (*_DEFINITIONS, ast.Lambda)):
                yield from inside(ast.iter_child_nodes(node))

    return list(inside([tree]))


def _stores(tree: ast.AST) -> collections.Counter[str]:
    """Count the statements that bind each name, or may change what it stands for."""
    stored = (node for node in ast.walk(tree) if type(getattr(node, "ctx", None)) is ast.Store)
    roots = (chain(node)[-1] for node in stored if isinstance(node, ast.expr))
    return collections.Counter(root.id for root in roots if isinstance(root, ast.Name))


def _given(call: ast.Call) -> list[ast.expr]:
    return [*call.args, *(keyword.value for keyword in call.keywords)]


def _is_known(node: ast.AST, stores: collections.Counter[str]) -> bool:
    """Say whether an argument can be worked out again, to the same value and with no effect."""
    if isinstance(node, ast.Name):
        return stores[node.id] <= 1
    parts = (_is_known(each, stores) for each in ast.iter_child_nodes(node))
    return isinstance(node, ast.Lambda) or (isinstance(node, _LITERAL) and all(parts))


def _package_called(call: ast.Call, names: dict[str, Any]) -> str:
    found = next(filter(lambda each: each is not None, _found(call.func, names)), None)
    is_changed_table = isinstance(call.func, ast.Attribute) and patches.has_table(
        find(call.func.value, names)
    )
    name = getattr(call.func, "attr", "") or getattr(call.func, "id", "")
    return "" if is_changed_table or name.endswith("threads") else _package_of(found, call, names)


def _package_assigned(target: Any, names: dict[str, Any]) -> str:
    owner = next(filter(lambda each: each is not None, _found(target.value, names)), None)
    return _package_of(owner, target, names)


def _found(node: ast.expr, names: dict[str, Any]) -> list[Any]:
    return [find(part, names) for part in chain(node)]


def _package_of(item: Any, node: ast.expr, names: dict[str, Any]) -> str:
    item = getattr(item, "__self__", item) if hasattr(item, "__func__") else item
    is_plain = packages.is_plain_python(packages.module_of(item))
    return packages.of(find(chain(node)[-1], names) if is_plain else item)


def _is_patch(target: Any, names: dict[str, Any]) -> bool:
    owner = find(target.value, names)
    return patches.has_table(owner) or patches.follows(owner, getattr(target, "attr", ""))


def _add_call(call: ast.Call, names: dict[str, Any], package: str, line: str) -> bool:
    way, name = _way_to(call.func, names, package), ast.unparse(call.func).rpartition(".")[2]
    if way is None or SEEDS.search(name):  # The script may have drawn since.
        return False
    with contextlib.suppress(Exception):  # A name may be gone.
        move = _arguments(call, names)
        args, kwargs = move[1]
        texts = (each for each in (*args, *kwargs.values()) if isinstance(each, str | os.PathLike))
        if not any(map(os.path.isfile, texts)):
            is_setter = bool(data.SETTER.fullmatch(name) or re.match("update$", name))
            history.add(history.encode(CALL, (*way, move), package, line, is_sure=is_setter))
            return True
    return False


def _add_registrations(definition: Any, names: dict[str, Any], line: str) -> None:
    """Nothing tells now whether a decorator changed its library, or what it was given."""
    for decorator in definition.decorator_list:
        function = decorator.func if isinstance(decorator, ast.Call) else decorator
        package = packages.of(find(function, names))
        if package and "register" in ast.unparse(function):
            try:
                way = _way_to(function, names, package) or ()
                way += () if function is decorator else (_arguments(decorator, names),)
                way += ((ways.CALL, ((names[definition.name],), {})),)
                history.add(history.encode(CALL, way, package, line, is_sure=False))
            except (CannotTravel, NameError):
                _give_up(package, line)


def _arguments(call: ast.Call, names: dict[str, Any]) -> tuple[str, Any]:
    gather = ast.parse("lambda *args, **kwargs: (args, kwargs)", mode="eval").body
    whole = ast.Expression(ast.copy_location(ast.Call(gather, call.args, call.keywords), call))
    return ways.CALL, eval(compile(whole, names.get("__file__", "<cell>"), "eval"), names)


def _way_to(node: ast.expr, names: dict[str, Any], package: str) -> ways.Way | None:
    *parts, root = chain(node)
    if not all(isinstance(part, ast.Attribute) for part in parts):
        return None
    start = find(root, names)
    way = watching.way_to(start) or watching.search(start, Survey([package]))
    return way and (*way, *((ways.ATTRIBUTE, part.attr) for part in reversed(parts)))  # type: ignore[attr-defined]


def _give_up(package: str, line: str) -> None:
    history.give_up(
        package,
        f"{line} may have changed it before Tessel was imported. To run them in parallel, import"
        " tessel first, or use `tessel run`",
    )
