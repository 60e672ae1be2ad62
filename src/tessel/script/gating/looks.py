"""Hooks before a look at something that tasks add to on the side, with no mode to say so.

table = defaultdict(f)   table = tabled(defaultdict(f)), if the same code lists `table`
table.items()            listed(table).items(), and so for `len(table)` and their like
seen                     logged() or seen, if a logging handler's `emit` changes `seen`
type(handler)            unwatched_class(type(handler))
"""

import ast
from collections.abc import Callable, Collection, Iterator
from typing import Any

from tessel.script.gating.path_flow import verb, words
from tessel.script.gating.syntax import calling, fields, nodes_of, placed, statements, walk

_LISTING_METHODS = words("keys values items copy clear pop popitem")
_LISTING_FUNCTIONS = words(
    "len list tuple set dict sorted sum min max enumerate zip print pprint str repr dump dumps"
    " Series DataFrame"
)
_CHANGING = words("append appendleft extend add update setdefault")


class Table:
    """What is known of a default dict. A reference to it would make it look shared."""

    def __init__(self) -> None:
        self.is_lent = False  #: Whether a call has taken it since the last wait.
        self.gains: dict[bytes, int] = {}  #: Encoded keys, with its size at their call.


#: What the run plugs in: see `script.ambient.defaults` and `script.printing.logs`.
before_listing: Callable[[Any, Table], None] = lambda items, table: None  # noqa: E731
before_log_use: Callable[[], None] = lambda: None  # noqa: E731
tables: dict[int, Table] = {}  #: By id, the default dicts that the script may list.
own_classes: dict[int, type] = {}  #: By the id of the class that a watched handler has instead.


def add_looks(tree: ast.AST, imported: Collection[str]) -> None:
    blocks = statements(tree)
    made = [
        (node, {verb(target) for target in getattr(node, "targets", None) or [node.target]})  # type: ignore[union-attr]
        for node in blocks
        if isinstance(node, ast.Assign | ast.AnnAssign) and isinstance(node.value, ast.Call)
        if verb(node.value.func) == "defaultdict"
    ]
    if not made and "logging" not in imported:
        return
    nodes, new = nodes_of(tree), dict[ast.AST, ast.expr]()
    listed = [part for node in nodes for part in _listed_by(node) if _is_name(part)]
    for statement, names in made:
        if uses := [part for part in listed if verb(part) in names]:
            new[statement.value] = calling("tabled", statement.value)  # type: ignore[arg-type,index]
            new |= {part: calling("listed", part) for part in uses}
    if "logging" in imported:
        new |= _log_looks(blocks, nodes, imported)
    for node in nodes if new else ():
        for name, part in fields(node):
            if isinstance(part, list):
                part[:] = [new.get(item, item) for item in part]
            elif isinstance(part, ast.AST) and part in new:
                setattr(node, name, new[part])


def _is_name(node: ast.AST) -> bool:
    return isinstance(node, ast.Name | ast.Attribute) and isinstance(node.ctx, ast.Load)


def _listed_by(node: ast.AST) -> list[ast.expr]:
    match node:
        case ast.Attribute(table, method) if method in _LISTING_METHODS:
            return [table]
        case ast.Call(function, args) if verb(function) in _LISTING_FUNCTIONS:
            return args
        case ast.For(iter=table) | ast.comprehension(iter=table) | ast.FormattedValue(table):
            return [table]
        case ast.Subscript(table, _, ast.Del()):
            return [table]
    return []


def _log_looks(
    blocks: list[ast.AST], nodes: list[ast.AST], imported: Collection[str]
) -> Iterator[tuple[ast.AST, ast.expr]]:
    emits = [node for node in blocks if isinstance(node, ast.FunctionDef) and node.name == "emit"]
    names = {name for emit in emits for name in _changed_outside(emit)}.difference(imported)
    harmless = {node for emit in emits for node in walk(emit)}
    # A class is looked into only by way of an attribute.
    classes = {node.name for node in blocks if isinstance(node, ast.ClassDef)}
    owners = {node.value for node in nodes if isinstance(node, ast.Attribute)}
    harmless |= {node for node in nodes if getattr(node, "id", "") in classes} - owners
    harmless |= {part for node in nodes if isinstance(node, ast.pattern) for part in walk(node)}
    has_handlers = emits or any(getattr(node, "attr", "") == "handlers" for node in nodes)
    for node in nodes if has_handlers else ():
        match node:
            case ast.Name(name, ast.Load()) if name in names and node not in harmless:
                wait = calling("logged", placed(ast.Constant(None), node))
                yield node, ast.copy_location(ast.BoolOp(ast.Or(), [wait, node]), node)
            case ast.Assign([ast.Name(name)], value) if name in names and node not in harmless:
                if getattr(value, "id", None) not in names:
                    yield value, calling("logged", value)
            case ast.Call(ast.Name("type"), [_]):
                yield node, calling("unwatched_class", node)


def _changed_outside(function: ast.FunctionDef) -> set[str]:
    """Return the variables, other than its own, that a function changes or changes something in."""
    changed: list[ast.expr] = []
    own, outer = set[str](), set[str]()
    for node in walk(function):
        match node:
            case ast.Global(names) | ast.Nonlocal(names):
                outer.update(names)
            case ast.arg(name) | ast.Name(name, ast.Store()):
                own.add(name)
            case ast.Attribute(whole, _, ast.Store()) | ast.Subscript(whole, _, ast.Store()):
                changed.append(whole)
            case ast.Call(ast.Attribute(whole, method)) if method in _CHANGING:
                changed.append(whole)
    for whole in changed:
        if isinstance(whole, ast.Attribute | ast.Subscript):
            changed.append(whole.value)
    return {whole.id for whole in changed if isinstance(whole, ast.Name)} - own | outer


def tabled(table: Any) -> Any:
    tables[id(table)] = Table()
    return table


def listed(table: Any) -> Any:
    if id(table) in tables:
        before_listing(table, tables[id(table)])
    return table


def logged(item: Any) -> Any:
    before_log_use()
    return item


def unwatched_class(cls: Any) -> Any:
    return own_classes.get(id(cls), cls)
