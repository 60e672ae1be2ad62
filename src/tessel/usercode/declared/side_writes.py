"""Changes that a task's code makes to an argument that it seems only to read, told from its text.

A `cached_property` keeps what is done to its value. A guess that there is such a change costs only
parallelism.
"""

import ast
import functools
import itertools
import re
from collections.abc import Container, Iterator
from types import CodeType

from tessel.usercode.declared.reads import field_uses, root_of
from tessel.usercode.gating import path_flow, sources, syntax
from tessel.usercode.gating.path_flow import verb, words

_CHANGING = words("""append appendleft extend insert add update setdefault pop popleft popitem
    remove discard clear sort reverse fill put""")
_CHANGING_THEIR_FIRST = words("copyto put place putmask fill_diagonal at shuffle heappush heappop")
_CONSTANTS = words("""int float complex str bytes tuple len Decimal Fraction Path date datetime
    timedelta Timestamp Timedelta datetime64 timedelta64 strptime fromisoformat""")
_MAKES_DATA = re.compile(r"(np|numpy)\.(zeros|ones|full|array|arange|linspace)\w*\(.*|\{\}|\[\]")
_MAKES_GENERATOR = re.compile(r"(default_rng|Random|RandomState|Generator|SeedSequence)$")


def _reached(
    function: ast.FunctionDef,
    names: set[str],
    helpers: path_flow.Helpers,
    seen: set[object],
) -> Iterator[tuple[ast.FunctionDef, set[str]]]:
    """Yield a function and the user's that it passes these names to, with their names for them."""
    if (mark := (function, frozenset(names))) in seen or not names:
        return
    seen.add(mark)
    yield function, names
    for call in syntax.walk(function):
        for helper in helpers(verb(call.func)) if isinstance(call, ast.Call) else ():
            assert isinstance(call, ast.Call)
            given = path_flow.pairs(helper, call)
            if isinstance(call.func, ast.Attribute):
                given.append(("self", call.func.value))
            passed = {name for name, value in given if _is_within(value, names)}
            yield from _reached(helper, passed, helpers, seen)


def _is_within(node: ast.AST, names: set[str]) -> bool:
    return (root := root_of(node)) is not None and root.id in names


def changes_cached_property(code: CodeType, parameter: str, *, is_wrapped: bool) -> bool:
    """Say whether a function changes in place what a parameter keeps in a `cached_property`."""
    function = sources.definition_of(code)
    if not function or not any("cached_property" in text for text in _texts(code)):
        return False
    helpers = path_flow.helpers_of(code)
    reached = [*_reached(function, {parameter}, helpers, set())]
    is_wrapped |= any(each is function for each, _ in reached[1:])  # A recursion has other objects.
    harmless = {} if is_wrapped else _sums(function, parameter, helpers)
    changes = (_changes(each, names, helpers, harmless) for each, names in reached)
    return any(itertools.chain.from_iterable(changes))


def builds_on_cached_property(code: CodeType, name: str) -> bool:
    """Say whether a function updates items of what a global keeps so, or draws from it."""
    function = sources.definition_of(code)
    if not function or not any("cached_property" in text for text in _texts(code)):
        return False
    helpers = path_flow.helpers_of(code)
    for each, names in _reached(function, {name}, helpers, set()):
        for node, maker in _changes(each, names, helpers, ()):
            is_update = isinstance(node, ast.AugAssign) and isinstance(node.target, ast.Subscript)
            if _makes_generator(maker) or (is_update and not _is_work_array(maker.name, code)):
                return True
    return False


def caches_only_data(code: CodeType) -> bool:
    """Say whether all the cached properties that a function may use make what can travel."""
    helpers = path_flow.helpers_of(code)
    makers = (each for name in field_uses(code).names for each in helpers(name) if _is_cached(each))
    return all(
        _makes_generator(maker)
        or _makes_constant(maker)
        or all(_MAKES_DATA.fullmatch(ast.unparse(each)) for each in _results(maker))
        for maker in makers
    )


def _is_work_array(name: str, code: CodeType) -> bool:
    """Say whether any function overwrites all of an attribute, perhaps by way of a variable."""
    files = filter(sources.is_users, {code.co_filename, *sources.texts})
    for function in (each for file in files for each in sources.definitions(file).values()):
        nodes = syntax.walk(function)
        assignments = (n for n in nodes if isinstance(n, ast.Assign) and verb(n.value) == name)
        names = {name, *(verb(node.targets[0]) for node in assignments)} - {""}
        wholes = (_overwritten_by(node) for node in nodes if isinstance(node, ast.stmt))
        if any(whole and verb(whole) in names for whole in wholes):
            return True
    return False


def _overwritten_by(statement: ast.stmt) -> ast.expr | None:
    match statement:
        case ast.Assign([ast.Subscript(whole, index)]) if ast.unparse(index) in (":", "..."):
            return whole
        case ast.Expr(ast.Call(ast.Attribute(whole, "fill"))):
            return whole
        case ast.Expr(ast.Call(_, _, [ast.keyword("out", whole)])):
            return whole
    return None


@functools.lru_cache(maxsize=1024)
def summed_properties(code: CodeType, parameter: str) -> list[tuple[str, set[str]]]:
    """Return those that `+=` changes unless they are numbers, with the attributes that make each.

    `changes_cached_property` leaves them out, since only a call's argument can tell.
    """
    function = sources.definition_of(code)
    sums = _sums(function, parameter, path_flow.helpers_of(code)) if function else {}
    return [*sums.values()]


def _sums(
    function: ast.FunctionDef, parameter: str, helpers: path_flow.Helpers
) -> dict[ast.AST, tuple[str, set[str]]]:
    """Return the updates of variables that begin as arithmetic on a parameter's attributes."""
    nodes, signature = syntax.walk(function), function.args
    required = signature.args[: len(signature.args) - len(signature.defaults)]
    updates = {node.target: node for node in nodes if isinstance(node, ast.AugAssign)}
    stores = [n for n in nodes if isinstance(n, ast.Name) and type(n.ctx) is ast.Store]
    bound = [node.id for node in stores if node not in updates]
    is_given = parameter in (each.arg for each in required)
    found: dict[ast.AST, tuple[str, set[str]]] = {}
    for node in nodes if is_given and parameter not in bound else ():
        match node:
            case ast.Assign([ast.Name(name)], ast.Attribute(ast.Name(owner), attribute)):
                makers = [*filter(_is_cached, helpers(attribute))]
                if owner == parameter and bound.count(name) == len(makers) == 1:
                    terms = {t for each in _results(makers[0]) for t in _terms(each, makers[0])}
                    own = [each for at, each in updates.items() if getattr(at, "id", 0) == name]
                    if terms and "" not in terms and not _makes_constant(makers[0]):
                        found |= dict.fromkeys(own, (attribute, terms))
    return found


def _terms(node: ast.expr, method: ast.FunctionDef) -> set[str]:
    """Return the attributes of `self` in some arithmetic, and "" for any other variable part."""
    match node:
        case ast.BinOp(left, _, right):
            return _terms(left, method) | _terms(right, method)
        case ast.UnaryOp(operand=operand):
            return _terms(operand, method)
        case ast.Attribute(ast.Name(owner), name) if owner == method.args.args[0].arg:
            return {name}
    return set() if isinstance(node, ast.Constant) else {""}


def _texts(code: CodeType) -> list[str]:
    return [sources.text_of(code.co_filename), *sources.texts.values()]


def _changes(
    function: ast.FunctionDef,
    names: set[str],
    helpers: path_flow.Helpers,
    harmless: Container[ast.AST],
) -> Iterator[tuple[ast.AST, ast.FunctionDef]]:
    """Yield each change, with the property whose value it is to."""
    statements = {node.value for node in syntax.walk(function) if isinstance(node, ast.Expr)}
    aliases: dict[str, list[ast.FunctionDef]] = {}

    def makers(node: ast.AST | None) -> list[ast.FunctionDef]:
        """Return the cached properties whose value this may be, or be a part of."""
        match node:
            case ast.Name(name):
                return aliases.get(name, [])
            case ast.Attribute(owner, name):
                own = filter(_is_cached, helpers(name) if _is_within(owner, names) else ())
                return [*own, *makers(owner)]
            case ast.Subscript(owner):
                return makers(owner)
        return []

    for node in path_flow.in_order(function):
        changed: list[ast.FunctionDef] = []
        match node:
            case ast.Assign([ast.Name(name)], value):
                aliases[name] = makers(value) if not isinstance(value, ast.Subscript) else []
            case ast.AugAssign(ast.Name() as target):
                changed = [each for each in makers(target) if not _makes_constant(each)]
                changed = [] if node in harmless else changed
            case ast.AugAssign(target):
                changed = makers(target)
            case ast.Subscript(owner, _, ast.Store() | ast.Del()):
                changed = [each for each in makers(owner) if not _is_memo(each)]
            case ast.Attribute(owner, _, ast.Store() | ast.Del()):
                changed = makers(owner)
            case ast.Call(callee, args, keywords):
                outputs = [each.value for each in keywords if each.arg == "out"]
                outputs += args[:1] if verb(callee) in _CHANGING_THEIR_FIRST else []
                changed = [each for output in outputs for each in makers(output)]
                receiver = getattr(callee, "value", None)
                may_be_sum = node not in statements and not isinstance(receiver, ast.Subscript)
                for each in makers(receiver):
                    is_sum = may_be_sum and verb(callee) == "add" and _makes_table(each)
                    is_change = verb(callee) in _CHANGING and not (is_sum or _is_memo(each))
                    changed += [each] if is_change or _makes_generator(each) else []
        yield from ((node, each) for each in changed)


def _is_cached(function: ast.FunctionDef) -> bool:
    return "cached_property" in map(verb, function.decorator_list)


def _results(function: ast.FunctionDef) -> list[ast.expr]:
    return [n.value for n in syntax.walk(function) if isinstance(n, ast.Return) and n.value]


def _is_memo(function: ast.FunctionDef) -> bool:
    return function.name.startswith("_") and [*map(ast.unparse, _results(function))] == ["{}"]


def _makes_constant(function: ast.FunctionDef) -> bool:
    """Say whether a function gives something that `+=` replaces, and does not change."""

    def is_constant(node: ast.expr) -> bool:
        match node:
            case ast.BinOp(left, _, right):
                return is_constant(left) and is_constant(right)
            case ast.UnaryOp(operand=operand):
                return is_constant(operand)
            case ast.Call(callee):
                return verb(callee) in _CONSTANTS or ast.unparse(callee).startswith("math.")
        return isinstance(node, ast.Constant | ast.JoinedStr | ast.Tuple)

    is_declared = function.returns is not None and verb(function.returns) in _CONSTANTS
    return is_declared or all(map(is_constant, _results(function)))


def _makes_table(function: ast.FunctionDef) -> bool:
    """Say whether a function gives something of pandas', whose `add` makes a new one."""
    made = [function.returns] if function.returns else _results(function)
    return all(re.match(r"(pd|pandas)\.", ast.unparse(each)) for each in made)


def _makes_generator(function: ast.FunctionDef) -> bool:
    calls = (each for each in _results(function) if isinstance(each, ast.Call))
    return any(_MAKES_GENERATOR.search(verb(call.func)) for call in calls)
