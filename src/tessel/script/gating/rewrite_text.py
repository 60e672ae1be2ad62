"""Rewrites f-strings and assertions, so that they can be left pending; see `lifting.text`."""

import ast
import copy

from tessel.script.gating.syntax import hooked, nodes_of, placed, statements

_CONVERSIONS = {-1: "", ord("r"): "r", ord("s"): "s"}
_EFFECTS = ast.Call | ast.NamedExpr | ast.Await | ast.Yield | ast.YieldFrom


def rewrite_f_strings(tree: ast.AST) -> None:
    nodes = nodes_of(tree)
    specs = {node.format_spec for node in nodes if type(node) is ast.FormattedValue}
    for node in nodes:
        if isinstance(node, ast.JoinedStr) and node not in specs and _hook_pieces(node):
            joined = hooked("joined", copy.copy(node))
            node.__class__, node.__dict__ = ast.Subscript, vars(joined)  # type: ignore[assignment]


def _hook_pieces(text: ast.JoinedStr) -> bool:
    """A piece is formatted at the end, unless a later one has a call that could change it."""
    has_pieces = is_early = False
    for part in reversed(text.values):
        if not isinstance(part, ast.FormattedValue):
            continue
        has_effects = any(isinstance(node, _EFFECTS) for node in ast.walk(part))
        if _can_be_pending(part):
            has_pieces, part.value = True, hooked("piece", part.value)
            if is_early:
                alone = ast.copy_location(ast.JoinedStr([copy.copy(part)]), text)
                part.value = hooked("piece", hooked("joined", alone))
                part.conversion, part.format_spec = -1, None
        is_early |= has_effects
    return has_pieces


def _can_be_pending(part: ast.FormattedValue) -> bool:
    """A format after a conversion would pad or cut the token."""
    is_whole = part.conversion == -1 or (part.conversion in _CONVERSIONS and not part.format_spec)
    return is_whole and not isinstance(part.value, ast.Constant)


def rewrite_assertions(tree: ast.AST) -> None:
    for node in statements(tree):
        if isinstance(node, ast.Assert) and _is_simple(node.msg):
            tests = [_deferring(test, node.msg) for test in _conditions(node.test)]
            both = ast.copy_location(ast.BoolOp(ast.And(), tests), node.test)
            node.test = both if len(tests) > 1 else tests[0]


def _is_simple(message: ast.expr | None) -> bool:
    """Say whether a message can be put together later, from values that cost nothing to take."""
    match message:
        case ast.JoinedStr(values=parts):
            return all(map(_is_simple, parts))
        case ast.FormattedValue(value=ast.Name(), conversion=conversion, format_spec=spec):
            parts = getattr(spec, "values", [])
            return conversion in _CONVERSIONS and all(type(each) is ast.Constant for each in parts)
    return message is None or (isinstance(message, ast.Constant) and type(message.value) is str)


def _conditions(test: ast.expr) -> list[ast.expr]:
    match test:
        case ast.BoolOp(op=ast.And(), values=parts):
            return [condition for part in parts for condition in _conditions(part)]
        case ast.Compare(left=low, ops=[first, second], comparators=[ast.Name() as name, high]):
            halves = (
                ast.Compare(low, [first], [name]),
                ast.Compare(copy.copy(name), [second], [high]),
            )
            return [ast.copy_location(half, test) for half in halves]
    return [test]


def _deferring(test: ast.expr, message: ast.expr | None) -> ast.expr:
    match test:
        case ast.Constant() | ast.Tuple() | ast.BoolOp() | ast.Compare(ops=[_, _, *_]):
            return test  # Taking the value of some would test an operand's truth twice.
        case ast.IfExp() | ast.UnaryOp(ast.Not(), ast.BoolOp() | ast.Compare(ops=[_, _, *_])):
            return test
        case ast.UnaryOp(op=ast.Not()):
            test.operand = hooked("denied", test.operand)
        case _:
            test = hooked("asserted", test)
    pieces = placed(ast.Constant(None), test) if message is None else _pieces(message, test)
    is_pending = hooked("has_set_aside", placed(ast.Constant(None), test))
    later = placed(ast.BoolOp(ast.And(), [is_pending, hooked("check_later", pieces)]), test)
    return ast.copy_location(ast.BoolOp(ast.Or(), [test, later]), test)


def _pieces(message: ast.expr, place: ast.expr) -> ast.expr:
    def constant(text: str) -> ast.expr:
        return placed(ast.Constant(text), place)

    pieces = []
    for part in getattr(message, "values", [message]):
        if isinstance(part, ast.FormattedValue):
            spec = "".join(each.value for each in getattr(part.format_spec, "values", []))
            name = placed(copy.copy(part.value), place)
            items = [name, constant(_CONVERSIONS[part.conversion]), constant(spec)]
            pieces.append(placed(ast.Tuple(items, ast.Load()), place))
        else:
            pieces.append(constant(part.value))
    return placed(ast.Tuple(pieces, ast.Load()), place)
