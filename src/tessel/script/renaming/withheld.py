"""Which attributes no task can have reset, told from the user's text.

An attribute that `__getstate__` blanks or leaves out comes back from a task as it went. If some
function may reset it, it is taken for a cache that is out of date. Otherwise it keeps its value.
"""

import ast

from tessel.script.gating import sources
from tessel.script.gating.path_flow import words
from tessel.script.gating.syntax import walk

_MAKING = words("__init__ __post_init__ __getstate__")
# None of these gives a part of it, which could be a cache too.
_NO_RESETS = words("append extend add index count")
_READERS = words("len sum print")
_ANY = ""  # Stands for every attribute.


def is_left_alone(name: str) -> bool:
    made, reset = set[str](), set[str]()
    for file in [*sources.texts]:
        made |= _uses(file)[0]
        reset |= _uses(file)[1]
    return name in made and reset.isdisjoint((name, _ANY))


@sources.of_text
def _uses(file: str) -> tuple[set[str], set[str]]:
    """Return the attributes that a file's constructors set, and those that others may reset."""
    made, reset = set[str](), set[str]()
    for function in sources.definitions(file).values():
        nodes = walk(function)
        if function.name in _MAKING:
            made.update(getattr(node, "attr", "") for node in nodes)
            continue
        harmless = {part for node in nodes for part in _only_read_or_added_to(node)}
        for node in nodes:
            match node:
                case ast.Attribute(_, "__init__" | "__post_init__" | "__dict__"):
                    reset.add(_ANY)
                case ast.Name("vars" | "getattr" | "setattr" | "delattr"):
                    reset.add(_ANY)
                case ast.Attribute(_, name) if node not in harmless:
                    reset.add(name)
    return made, reset


def _only_read_or_added_to(node: ast.AST) -> list[ast.expr]:
    match node:
        case ast.Call(ast.Attribute(whole, method)) if method in _NO_RESETS:
            return [whole]
        case ast.Call(ast.Name(function), args) if function in _READERS:
            return args
        case ast.FormattedValue(whole):
            return [whole]
    return []
