"""Log handlers whose filter or format reads a variable that the script goes on to change.

A handler gets a record in its turn, when the script may be further on. So calls wait while there
is such a handler. That is told from the user's text.
"""

import ast
import dis
import logging
from collections import Counter
from collections.abc import Container, Iterator
from itertools import pairwise
from types import CodeType
from typing import Any

from tessel.script.ambient.names import text_with
from tessel.script.gating import sources, syntax


def changing_variable(file: str) -> str | None:
    """Return the name of one, for calls from this file."""
    for code, names in _readers():
        text = text_with(code.co_filename, file)
        if found := names & _changing(code, text.nodes, text.imports.keys()):
            return min(found)
    return None


def _readers() -> Iterator[tuple[CodeType, set[str]]]:
    for logger in logging.root, *logging.root.manager.loggerDict.values():
        for handler in getattr(logger, "handlers", ()):
            parts: list[tuple[Any, str]] = [(each, "filter") for each in handler.filters]
            for owner, method in (*parts, (handler.formatter, "format")):
                code = getattr(getattr(owner, method, owner), "__code__", None)
                if code and sources.is_users(code.co_filename):
                    outer = set(_globals_read(code))
                    own = set(code.co_names).intersection(getattr(owner, "__dict__", ()))
                    yield code, outer | own | set(code.co_freevars)


def _globals_read(code: CodeType) -> Iterator[str]:
    """Yield each global's name, and that name with the attribute that is taken from it."""
    for step, following in pairwise(dis.get_instructions(code)):
        if step.opname == "LOAD_GLOBAL":
            yield step.argval
            if following.opname == "LOAD_ATTR":
                yield f"{step.argval}.{following.argval}"


def _changing(reader: CodeType, nodes: list[ast.AST], imported: Container[str]) -> set[str]:
    """What the reader itself changes is in turn already, and a constructor only begins.

    A part of what is imported is a setting, if one line sets it once.
    """
    functions = [node for node in nodes if isinstance(node, ast.FunctionDef)]
    spared = (each for each in functions if each.name in (reader.co_name, "__init__"))
    skipped = {node for function in spared for node in syntax.walk(function)}
    shared = {name for node in nodes if isinstance(node, ast.Global) for name in node.names}
    shared.update(reader.co_freevars)
    inner = (node for function in functions for node in syntax.walk(function))
    skipped.update(node for node in inner if isinstance(node, ast.Name) and node.id not in shared)
    loops = (node for node in nodes if isinstance(node, ast.For | ast.While))
    repeated = {node for loop in loops for node in syntax.walk(loop)}
    named = Counter[str]()
    for node in nodes:
        if isinstance(node, ast.Name | ast.Attribute):
            named[node.id if isinstance(node, ast.Name) else node.attr] += 1 + (node in repeated)
    again = {node for each in functions if named[each.name] > 1 for node in syntax.walk(each)}
    stores, settings = Counter[str](), set[str]()
    for node in nodes:
        match None if node in skipped else node:
            case (
                ast.Attribute(ast.Name(name), part, ast.Store())
                | ast.Subscript(ast.Attribute(ast.Name(name), part), _, ast.Store())
                | ast.Attribute(ast.Attribute(ast.Name(name), part), _, ast.Store())
                | ast.Attribute(ast.Attribute(ast.Name(name), part), "update")
            ) if name in imported:
                if (text := ast.unparse(node)) in settings or node in repeated or node in again:
                    stores.update([f"{name}.{part}", part, getattr(node, "attr", part)] * 2)
                settings.add(text)
            case ast.Name(name, ast.Store()) if name not in imported:
                stores[name] += 1 + (node in repeated)
            case ast.Attribute(owner, name, ast.Store()):
                changed = name, syntax.root_name(owner) or name
                stores.update([each for each in changed if each not in imported] * 2)
            case ast.Subscript(ast.Attribute(_, name), _, ast.Store()) if name not in imported:
                stores[name] += 2
            case ast.Subscript(ast.Name(name), _, ast.Store()) | ast.Attribute(
                ast.Name(name), "update"
            ):
                stores[name] += 2
    return {name for name, count in stores.items() if count > 1}
