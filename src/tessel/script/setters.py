"""Where the user's functions change a library's setting, told from their text."""

import ast
import functools
import inspect
from collections.abc import Iterator
from typing import Any

from tessel.script.gating import sources
from tessel.script.gating.path_flow import helpers_of, verb, words
from tessel.script.gating.rewrite import imported_names

_SETTERS = words("""set_printoptions set_option reset_option set_options set_theme set_style
    set_context set_palette rc rcdefaults setcontext""")
_OWNERS = ("rcParams", "options.display", "options.mode", "getcontext()")
_SCOPING = ("context", "printoptions", "errstate", "set_options")


def changes_in(function: Any) -> list[ast.AST]:
    """Return the statements by which a function, or a helper of the user's, changes a setting."""
    code = code_of(function)
    if code is None or (definition := sources.definition_of(code)) is None:
        return []
    reached, helpers, found = [definition], helpers_of(code), list[ast.AST]()
    for each in reached:  # The list grows as it is read.
        found += _changes(each)
        names = {verb(node.func) for node in ast.walk(each) if isinstance(node, ast.Call)}
        reached += [helper for name in names for helper in helpers(name) if helper not in reached]
    return found


@functools.cache
def is_any_in(file: str) -> bool:
    return any(any(_changes(function)) for function in sources.definitions(file).values())


def code_of(function: Any) -> Any:
    return getattr(inspect.unwrap(function), "__code__", None)


def _changes(parent: ast.AST) -> Iterator[ast.AST]:
    for node in ast.iter_child_nodes(parent):
        match node:
            case ast.With(items) if any(_is_scope(item.context_expr) for item in items):
                continue
            case ast.Call(function) if verb(function) == "seterr":
                # Short of raising, it only decides what goes to standard error.
                yield from [node] * ("'raise'" in ast.unparse(node))
            case ast.Call(function) if verb(function) in _SETTERS or (
                verb(function) in ("use", "update", "set")
                and ast.unparse(function).endswith(("style.use", "rcParams.update", "sns.set"))
            ):
                yield node
            case ast.Assign([ast.Attribute(owner) | ast.Subscript(owner), *_]) if ast.unparse(
                owner
            ).endswith(_OWNERS):
                yield node
        yield from _changes(node)


def _is_scope(manager: ast.expr) -> bool:
    return isinstance(manager, ast.Call) and verb(manager.func).endswith(_SCOPING)


def varies(change: Any, code: Any) -> bool:
    """Say whether a change may set another value each time."""
    given = [change.value] if isinstance(change, ast.Assign) else [*change.args, *change.keywords]
    names = {node.id for part in given for node in ast.walk(part) if isinstance(node, ast.Name)}
    imports = (
        node for node in ast.walk(sources.tree_of(code.co_filename)) if type(node) is ast.Import
    )
    names = names.difference(*map(imported_names, imports))
    return not all(name.isupper() for name in names)
