"""Parameters at whose very path a task's code makes a symbolic link."""

import ast
import inspect
from typing import Any

from tessel.script.gating import sources


def linked_parameters(function: Any) -> set[str]:
    """Return each `name` in `os.symlink(goal, name)` or `Path(name).symlink_to(goal)`."""
    code = getattr(inspect.unwrap(function), "__code__", None)
    if code is None or {"symlink", "symlink_to"}.isdisjoint(code.co_names):
        return set()
    definition, names = sources.definition_of(code), set()
    for node in ast.walk(definition) if definition else ():
        match node:
            case ast.Call(
                ast.Attribute(attr="symlink") | ast.Name("symlink"), [_, link, *_]
            ) | ast.Call(ast.Attribute(link, "symlink_to")):
                match link:
                    case ast.Name(name) | ast.Call(args=[ast.Name(name)]):
                        names.add(name)
    return names
