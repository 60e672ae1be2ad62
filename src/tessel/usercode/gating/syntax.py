"""What the passes that rewrite the user's code share: walking a tree, and writing hooks into it.

A syntax tree can hold no such object as a hook, so it gets a placeholder constant, which
`loader.bind` replaces in the compiled code. Rewritten code therefore needs no names of its own.
"""

import ast
from collections.abc import Iterator
from typing import Any

from tessel.values.by_class import ByClass

#: A namespace that has this name belongs to code that may be given futures.
NAME = "__tessel__"
_PREFIX = "\0tessel "
#: Left as written: annotations may be kept as text, and patterns allow no calls.
_UNTOUCHED = {"annotation", "returns", "pattern", "type_params", "ctx", "op", "ops"}
_NO_NODES = {"ctx", "op", "ops", "attr", "type_comment"}
_BLOCKS = {"body", "orelse", "finalbody", "handlers", "cases"}


def hook_name(constant: object) -> str | None:
    """Return the name of the hook that a constant of compiled code stands for, if any."""
    if type(constant) is frozenset and len(constant) == 1:
        (text,) = constant
        if type(text) is str and text.startswith(_PREFIX):
            return text.removeprefix(_PREFIX)
    return None


class Placeholder(ast.IfExp):
    """The compiler drops the test, which only keeps it from warning about `constant[x]`."""


def placed(node: ast.expr, place: ast.expr) -> ast.expr:
    """Give a node no width, at the start of `place`, so that it adds no line to a trace."""
    node.lineno = node.end_lineno = place.lineno
    node.col_offset = node.end_col_offset = place.col_offset
    return node


def placeholder(name: str, place: ast.expr) -> ast.expr:
    constant = placed(ast.Constant(frozenset({_PREFIX + name})), place)  # type: ignore[arg-type]
    return placed(Placeholder(placed(ast.Constant(True), place), constant, constant), place)


def hooked(name: str, node: ast.expr) -> ast.expr:
    """Return `hook[node]`, for one of the compiled hooks."""
    return ast.copy_location(ast.Subscript(placeholder(name, node), node, ast.Load()), node)


def calling(name: str, node: ast.expr, *more: ast.expr) -> ast.expr:
    """Return `function(node, *more)`, for a hook that is written in Python."""
    return ast.copy_location(ast.Call(placeholder(name, node), [node, *more], []), node)


def fields(node: ast.AST) -> Iterator[tuple[str, object]]:
    if type(node).__name__ != "TypeAlias" and type(node) is not Placeholder:
        yield from ((name, getattr(node, name)) for name in node._fields if name not in _UNTOUCHED)


def nodes_of(tree: ast.AST) -> list[ast.AST]:
    """List the nodes that may be rewritten, each before those inside it, however deep they lie."""
    nodes = [tree]
    for node in nodes:
        if names := _rewritten_fields[type(node)]:
            nodes += _held(node, names)
    return nodes


def children(node: ast.AST) -> list[ast.AST]:
    """As `ast.iter_child_nodes`, but without operators and contexts, and several times faster."""
    return _held(node, names) if (names := _inner_fields[type(node)]) else []


def walk(tree: ast.AST) -> list[ast.AST]:
    """The same for `ast.walk`."""
    nodes = [tree]
    for node in nodes:
        if names := _inner_fields[type(node)]:
            nodes += _held(node, names)
    return nodes


def statements(tree: ast.AST) -> list[ast.AST]:
    """As `walk`, but only through statements, which are a small part of a tree."""
    nodes = [tree]
    for node in nodes:
        nodes += _held(node, _block_fields[type(node)])
    return [node for node in nodes if not isinstance(node, ast.expr)]


def _held(node: ast.AST, names: list[str]) -> list[ast.AST]:
    found = []
    for name in names:
        if type(value := getattr(node, name, None)) is list:
            found += [item for item in value if isinstance(item, ast.AST)]
        elif isinstance(value, ast.AST):
            found.append(value)
    return found


@ByClass
def _inner_fields(cls: Any) -> list[str]:
    is_leaf = cls is ast.Name or cls is ast.Constant
    return [] if is_leaf else [name for name in cls._fields if name not in _NO_NODES]


@ByClass
def _rewritten_fields(cls: type) -> list[str]:
    is_whole = cls.__name__ == "TypeAlias" or cls is Placeholder
    return [] if is_whole else [name for name in _inner_fields[cls] if name not in _UNTOUCHED]


@ByClass
def _block_fields(cls: type) -> list[str]:
    return [] if issubclass(cls, ast.expr) else [n for n in _inner_fields[cls] if n in _BLOCKS]


def imported_names(tree: ast.AST) -> set[str]:
    imports = (node for node in statements(tree) if isinstance(node, ast.Import | ast.ImportFrom))
    aliases = (alias for node in imports for alias in node.names)
    return {alias.asname or alias.name.partition(".")[0] for alias in aliases}


def root_name(node: ast.expr) -> str | None:
    """Return the first part of a dotted name."""
    while isinstance(node, ast.Attribute):
        node = node.value
    return node.id if isinstance(node, ast.Name) else None
