"""The symbolic links that a task's code makes."""

import ast
import inspect
from collections.abc import Iterator
from typing import Any

from tessel.usercode.gating import sources


def linked_parameters(function: Any) -> set[str]:
    """Return each `name` in `os.symlink(goal, name)` or `Path(name).symlink_to(goal)`."""
    names = set()
    for link in _links(function):
        match link:
            case ast.Name(name) | ast.Call(args=[ast.Name(name)]):
                names.add(name)
    return names


def link_names(function: Any) -> set[str]:
    """Return the last parts of those whose paths end in a text, as `run / "previous"` does."""
    return set(filter(None, map(_last_part, _links(function))))


def _last_part(path: ast.AST) -> str:
    match path:
        case ast.Constant(str(text)):
            return text.rpartition("/")[2]
        case ast.BinOp(right=last) | ast.Call(args=[*_, last]) | ast.JoinedStr([*_, last]):
            return _last_part(last)
    return ""


def _links(function: Any) -> Iterator[ast.AST]:
    code = getattr(inspect.unwrap(function), "__code__", None)
    if code is None or {"symlink", "symlink_to"}.isdisjoint(code.co_names):
        return
    definition = sources.definition_of(code)
    for node in ast.walk(definition) if definition else ():
        match node:
            case ast.Call(
                ast.Attribute(attr="symlink") | ast.Name("symlink"), [_, link, *_]
            ) | ast.Call(ast.Attribute(link, "symlink_to")):
                yield link
