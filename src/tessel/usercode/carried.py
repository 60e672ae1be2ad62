"""Whether a loop's later turns may need the part of a turn that a failure has cut off.

This reads the text, and is a guess. It decides only how far `--keep-going` goes.
"""

import ast
import inspect
from collections.abc import Iterator, Mapping
from types import FrameType, FunctionType, ModuleType
from typing import Any

from tessel.usercode.gating import sources, turns
from tessel.usercode.gating.syntax import children, walk


def why_needed(loop: ast.For, line: int, frame: FrameType) -> str:
    """Return why later turns need one that has stopped at this line, or "" if they seem not to."""
    if turns.may_end_early(loop):
        return "a turn's result may end that loop"
    before = [each for each in loop.body if each.lineno <= line]
    names = frame.f_globals | frame.f_locals
    calls = [n for each in before for n in walk(each) if type(n) is ast.Call]
    given = [
        name for call in calls if _may_be_task(_value(call.func, names)) for name in walk(call)
    ]
    for name, first_reads in _carried(loop, line, names).items():
        spread = _spread(first_reads, before)
        if not spread.isdisjoint(given):
            return f"later turns need `{name}` from the one that failed"
    return ""


def _carried(loop: ast.For, line: int, names: Mapping[str, Any]) -> dict[str, set[ast.AST]]:
    """Return what the rest of the turn changes, each with the places that read it from there."""
    rest = [n for each in loop.body if (each.end_lineno or line) >= line for n in walk(each)]
    changes = [target for node in rest for target in _changed_by(node, names)]
    own = _names(loop.target)
    # `scores[member]` is a variable of the turn's own.
    slots = {ast.unparse(each) for each in changes if own & _names(getattr(each, "slice", None))}
    changed = {name for each in changes if (name := _root(each))}
    found: dict[str, set[ast.AST]] = {}
    for node in (node for each in loop.body for node in _in_order(each, slots)):
        if type(node.ctx) is not ast.Load:
            own.add(node.id)
        elif node.id in changed - own:
            found.setdefault(node.id, set()).add(node)
    return found


def _changed_by(node: ast.AST, names: Mapping[str, Any]) -> list[ast.expr]:
    match node:
        case ast.Name(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
            return [node]
        case ast.Attribute(ctx=ast.Store()):
            return [node]
        case ast.Expr(ast.Call(ast.Attribute(owner))):  # Such as `optimizer.tell(score)`.
            return [] if isinstance(_value(owner, names), ModuleType) else [owner]
    return []


def _in_order(node: ast.AST, slots: set[str]) -> Iterator[ast.Name]:
    """Yield the names as Python comes to them, but for those slots'."""
    inner = children(node)
    match node:
        case ast.Name():
            yield node
        case ast.Subscript() if ast.unparse(node) in slots:
            inner = [node.slice]
        case ast.AugAssign(ast.Name()):  # It stays as it was: from an earlier turn, or not.
            inner = [node.value]
        case ast.Assign() | ast.AnnAssign() | ast.NamedExpr() | ast.For() | ast.comprehension():
            first = getattr(node, "value", None) or getattr(node, "iter", None)
            inner.sort(key=lambda each: each is not first)
        case ast.ListComp() | ast.SetComp() | ast.DictComp() | ast.GeneratorExp():
            inner.sort(key=lambda each: type(each) is not ast.comprehension)
    for each in inner:
        yield from _in_order(each, slots)


def _spread(reads: set[ast.AST], body: list[ast.stmt]) -> set[ast.AST]:
    """Add the reads of the variables that are computed from these."""
    nodes, reads, count = [node for each in body for node in walk(each)], set(reads), 0
    while count < len(reads):
        count = len(reads)
        for node in nodes:
            source = getattr(node, "iter", None) or getattr(node, "value", None)
            targets = getattr(node, "targets", None) or [getattr(node, "target", None)]
            if targets[0] and source and not reads.isdisjoint(walk(source)):
                made = {*map(_root, targets), *(n for t in targets for n in _stored(t))}
                reads.update(n for n in nodes if type(n) is ast.Name and n.id in made)
    return reads


def _stored(target: Any) -> set[str]:
    return {n.id for n in walk(target) if type(n) is ast.Name and type(n.ctx) is ast.Store}


def _names(node: ast.AST | None) -> set[str]:
    return {each.id for each in (walk(node) if node else ()) if type(each) is ast.Name}


def _root(node: Any) -> str:
    while isinstance(node, ast.Attribute | ast.Subscript):
        node = node.value
    return getattr(node, "id", "")


def _value(node: ast.expr, names: Mapping[str, Any]) -> object:
    """Return what a dotted name stands for, with none of the user's code run."""
    match node:
        case ast.Name(name):
            return names.get(name)
        case ast.Attribute(owner, name):
            return inspect.getattr_static(_value(owner, names), name, None)
        case ast.Call(ast.Attribute(task, "options")):
            return _value(task, names)
    return None


def _may_be_task(callee: object) -> bool:
    """Any of the user's functions may call one."""
    if type(callee) is not FunctionType:
        return False
    return "__tessel_function__" in vars(callee) or sources.is_users(callee.__code__.co_filename)
