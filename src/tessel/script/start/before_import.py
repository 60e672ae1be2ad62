"""What the user's code did to libraries before Tessel was there to see it, read from its text."""

import ast
import contextlib
import inspect
import itertools
import sys
from collections.abc import Iterable, Iterator
from typing import Any

from tessel.ambient import compiled, data, patches, twisters
from tessel.ambient.generators import GENERATORS, watchers
from tessel.script.ambient.installed import early
from tessel.script.gating import loader
from tessel.script.gating.notices import changed_table
from tessel.usercode.gating import sources
from tessel.values.modules import is_user_file

#: Each can bring back a saved state, which looks as if nobody had seeded it.
_RESTORES = {"setstate": "random", "set_bit_generator": "numpy.random"}


def catch_up(script: ast.Module, next_line: int) -> None:
    _catch_up_with_modules()
    main = sys.modules["__main__"]
    nodes = [node for node in _run_at_import(script) if node.lineno < next_line]
    body = [statement for statement in script.body if statement.lineno < next_line]
    _catch_up(body, nodes, vars(main), str(main.__file__), is_sure=True)


def catch_up_with_cells(names: dict[str, Any]) -> None:
    """The last cell has run as far as the import of Tessel. An earlier one may have failed."""
    _catch_up_with_modules()
    cells = names.get("In", [])
    for number, text in enumerate(cells):
        with contextlib.suppress(SyntaxError):
            body, is_last = ast.parse(text).body, number == len(cells) - 1
            if is_last:
                body = list(itertools.takewhile(lambda s: "tessel" not in ast.unparse(s), body))
            nodes = _run_at_import(ast.Module(body, []))
            _catch_up(body, nodes, names, f"In[{number}]", is_sure=is_last)


def catch_up_with_seeds() -> None:
    """For any other host. Unless text and state both show no seeding, there may have been one."""
    running = _importers()
    doubted = {*itertools.takewhile("tessel".__ne__, [*sys.modules] if running is None else ())}
    loaded = {str(module.__file__): vars(module) for module in loader.users_modules()}
    for file, names in (loaded | (running or {})).items():
        tree = sources.tree_of(file)
        words = (getattr(node, "attr", "") or getattr(node, "name", "") for node in ast.walk(tree))
        doubted.update(_RESTORES[word] for word in words if word in _RESTORES)
        _note_seedings(tree.body, names)
    for each in GENERATORS:
        if each.name in _RESTORES.values():
            if each.name in doubted or twisters.is_seeded(each.owner) is not False:
                each.set_seeded(True, is_early=True)
        elif "numba" in doubted:
            each.set_seeded(True, is_early=True)


def _importers() -> dict[str, dict[str, Any]] | None:
    """Return the globals of each file that is importing Tessel. None for a prompt or a function."""
    frame: Any = sys._getframe()
    found: dict[str, dict[str, Any]] = {}
    while frame := frame.f_back:
        file, package = frame.f_code.co_filename, frame.f_globals.get("__name__", "").split(".")[0]
        if package not in ("tessel", "importlib") and not file.startswith("<frozen"):
            if file.startswith("<"):
                return None
            if frame.f_code.co_name != "<module>":
                return None if is_user_file(file) else found
            found[file] = frame.f_globals
    return found


def _catch_up_with_modules() -> None:
    for each in GENERATORS:
        if twisters.is_seeded(each.owner):
            each.set_seeded(True)
    for module in loader.users_modules():
        if not loader.is_gated(module) and module is not sys.modules["__main__"]:
            tree = sources.tree_of(file := str(module.__file__))
            _catch_up(tree.body, _run_at_import(tree), vars(module), file, is_sure=True)


def _catch_up(
    body: list[ast.stmt], nodes: Iterable[Any], names: dict[str, Any], file: str, *, is_sure: bool
) -> None:
    for node in nodes:
        if isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Store):
            patches.note(early.find(node.value, names), node.attr, is_done=True)
        elif table := changed_table(node):
            patches.note_contents(early.find(table.value, names), table.attr)
        elif isinstance(node, ast.Call):
            data.notice(early.find(node.func, names), is_done=True)
            compiled.note_call(getattr(node.func, "attr", "") or getattr(node.func, "id", ""))
    early.catch_up(body, names, file, is_sure=is_sure)
    _note_seedings(body, names)


def _note_seedings(body: list[ast.stmt], names: dict[str, Any]) -> None:
    for node in early.may_have_run(ast.Module(body, [])):
        if isinstance(node, ast.Call):
            _note_if_seeding(node, early.find(node.func, names))
    # It may have imported `seed` by name.
    names |= {name: watchers[id(item)] for name, item in names.items() if id(item) in watchers}


def _note_if_seeding(call: ast.Call, function: Any) -> None:
    """In doubt every generator counts as seeded, and a task that draws from one is refused."""
    function = inspect.unwrap(function) if inspect.isroutine(function) else None
    seeded = [each for each in GENERATORS if function == inspect.unwrap(each.original_seed)]
    if seeded or (function is None and ast.unparse(call.func).endswith("random.seed")):
        seeded = (seeded or GENERATORS) if call.args or call.keywords else []
    elif inspect.isfunction(function) and {"random", "seed"} <= {*function.__code__.co_names}:
        seeded = GENERATORS
    elif restored := _RESTORES.get(getattr(function, "__name__", "")):
        seeded = [each for each in GENERATORS if each.name == restored]
    for generator in seeded:
        generator.set_seeded(True)


def _run_at_import(parent: ast.AST) -> Iterator[Any]:
    for node in ast.iter_child_nodes(parent):
        if isinstance(node, ast.Attribute | ast.Call | ast.Subscript):
            yield node
        if not isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda):
            yield from _run_at_import(node)
