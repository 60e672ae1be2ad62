"""Whether a script's index in a batch array can change its work, or only labels what it writes.

This follows the index through the text. Any use that it does not know counts as a change.
"""

import ast
from collections.abc import Iterable

#: What these return may hold the index.
_CARRIERS = """
    get getenv int str repr format zfill strip join Path joinpath with_name with_stem with_suffix
    resolve abspath
""".split()  # noqa: SIM905
#: These put it in a message, or in the name or content of a file that they write.
_SINKS = """
    print debug info warning error critical exception log getLogger basicConfig FileHandler
    write write_text write_bytes touch mkdir makedirs savefig save savez savetxt to_csv to_netcdf
""".split()  # noqa: SIM905


def is_steered_by(variable: str, texts: Iterable[str]) -> bool:
    try:
        nodes = [node for text in texts for node in ast.walk(ast.parse(text))]
    except (SyntaxError, ValueError):
        return True
    parents = {child: node for node in nodes for child in ast.iter_child_nodes(node)}
    defined = {node.name for node in nodes if isinstance(node, ast.FunctionDef | ast.ClassDef)}
    holders = [variable]
    for holder in holders:  # It grows by the names that are given the index.
        for node in nodes:
            if _mentions(node, holder):
                if (names := _receivers(node, parents, defined)) is None:
                    return True
                holders += names.difference(holders)
    return False


def _mentions(node: ast.AST, name: str) -> bool:
    match node:
        case ast.Name(id=found, ctx=ast.Load()) | ast.Attribute(attr=found, ctx=ast.Load()):
            return found == name
        case ast.alias(name=found, asname=str()) | ast.Constant(value=str(found)):
            return found == name
    return False


def _receivers(
    node: ast.AST, parents: dict[ast.AST, ast.AST], defined: set[str]
) -> set[str] | None:
    """Return the names that an expression's value goes to, or None if it may go elsewhere."""
    while not isinstance(node := parents[node], ast.stmt):
        if isinstance(node, ast.comprehension | ast.NamedExpr | ast.Lambda):
            return None
        if isinstance(node, ast.Call):
            name = getattr(node.func, "attr", None) or getattr(node.func, "id", "")
            if name in defined:
                return None
            if name in _SINKS or (name == "open" and _is_for_writing(node)):
                return None if _is_in_task(node, parents) else set()
            if name not in _CARRIERS:
                return None
    if isinstance(node, ast.Assign | ast.AnnAssign):
        targets = node.targets if isinstance(node, ast.Assign) else [node.target]
        if len(names := {each.id for each in targets if type(each) is ast.Name}) == len(targets):
            return names
    return set() if isinstance(node, ast.Expr) else None


def _is_for_writing(call: ast.Call) -> bool:
    given = [*call.args, *(each.value for each in call.keywords if each.arg == "mode")]
    modes = (each.value for each in given if isinstance(each, ast.Constant))
    return any(str(mode).rstrip("bt") in ("w", "a", "x") for mode in modes)


def _is_in_task(node: ast.AST, parents: dict[ast.AST, ast.AST]) -> bool:
    while node in parents:
        if isinstance(node := parents[node], ast.FunctionDef) and node.decorator_list:
            return True
    return False
