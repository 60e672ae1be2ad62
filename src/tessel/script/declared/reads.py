"""What a task's code does with a `Write` array or a field, told from its text.

A guess that it reads costs only parallelism, so the guesses lean that way.
"""

import ast
import enum
import functools
import itertools
from collections.abc import Callable, Iterator
from types import CodeType

from tessel.ambient import compiled
from tessel.script.gating import path_flow, sources, syntax
from tessel.script.gating.path_flow import Holds, operands, verb, words

_VIEWS = words("T real imag flat reshape ravel view transpose squeeze swapaxes asarray")
_VIEWS |= words("enumerate zip reversed values items")
#: These look only at an array's layout.
_BLIND = words("len isinstance type id shape size ndim iscomplexobj shares_memory result_type")
_BLIND |= words("empty_like zeros_like ones_like full_like ndindex data_as from_buffer memoryview")
_FILLING = words("fill copyto put place putmask fill_diagonal readinto read_direct")
_READING = words("clip sort partition round nan_to_num add subtract multiply maximum minimum at")
_ANY_FIELD = words("asdict astuple vars getattr setattr __dict__ _asdict model_dump values items")
_ADDRESSES = words("ctypes from_buffer __array_interface__")
_WRITING = ("write", "save", "to_", "dump", "tofile")


class _Step(enum.Enum):
    READS = enum.auto()
    SETS_SOME = enum.auto()
    SETS_ALL = enum.auto()
    LENDS = enum.auto()  #: To code that may read it, and whose text is not the user's.
    WRAPS = enum.auto()  #: In a container, or as `out=` of the user's compiled routine.


def root_of(node: ast.AST) -> ast.Name | None:
    """Return the variable that an expression is, or is a part of."""
    while isinstance(node, ast.Attribute | ast.Subscript):
        node = node.value
    return node if isinstance(node, ast.Name) else None


@functools.lru_cache(maxsize=1024)
def reads_first(code: CodeType, parameter: str) -> bool:
    """Say whether a function looks at an array's items before it has set any."""
    steps = (step for step in _steps_of(code, parameter) if step not in (_Step.LENDS, _Step.WRAPS))
    return next(steps, None) is _Step.READS


@functools.lru_cache(maxsize=1024)
def lends_first(code: CodeType, parameter: str) -> bool:
    """Say whether a function may give an array to compiled code before it has set every item."""
    return _precedes_filling(_Step.LENDS, code, parameter)


def wraps_first(code: CodeType, parameter: str) -> bool:
    """The same, for an array that would get there inside something else."""
    is_compiled = any(map(_is_compiled, field_uses(code).names))
    return is_compiled and _precedes_filling(_Step.WRAPS, code, parameter)


def reads_part(code: CodeType, parameter: str) -> bool:
    """Say whether a function looks at an array's items before it has set every one."""
    return _precedes_filling(_Step.READS, code, parameter)


def _precedes_filling(wanted: _Step, code: CodeType, parameter: str) -> bool:
    steps = (step for step in _steps_of(code, parameter) if step in (wanted, _Step.SETS_ALL))
    return next(steps, None) is wanted


def _is_compiled(name: str) -> bool:
    return name in _ADDRESSES or any(name in library.functions for library in compiled.loaded())


def _steps_of(code: CodeType, parameter: str) -> Iterator[_Step]:
    function = sources.definition_of(code)
    return _steps(function, {parameter}, path_flow.helpers_of(code), ()) if function else iter(())


def _steps(
    function: ast.FunctionDef,
    names: set[str],
    helpers: path_flow.Helpers,
    around: tuple[ast.FunctionDef, ...],
) -> Iterator[_Step]:
    """Yield what a function does with an array, in the order that it runs."""
    whole = set() if around else set(names)

    def is_it(node: ast.AST | None) -> bool:
        match node:
            case ast.Name(name):
                return name in names
            case ast.Subscript(part) | ast.Starred(part):
                return is_it(part)
            case ast.Attribute(part, name):
                return name in _VIEWS and is_it(part)
            case ast.Call(callee):
                return verb(callee) in _VIEWS and any(map(is_it, operands(node)))
        return False

    def of_call(call: ast.Call, *, is_statement: bool) -> Iterator[_Step]:
        outputs = [each.value for each in call.keywords if each.arg in ("out", "output")]
        inputs = [part for part in operands(call) if part not in outputs and is_it(part)]
        name, writes = verb(call.func), any(map(is_it, outputs))
        yield from [_Step.WRAPS] if writes and _is_compiled(name) else ()
        if own := [each for each in helpers(name) if each not in (function, *around)]:
            for helper in own:
                passed = {to for to, value in path_flow.pairs(helper, call) if is_it(value)}
                yield from _steps(helper, passed, helpers, (function, *around)) if passed else ()
        elif inputs and name not in _BLIND | _VIEWS:
            is_filled = is_statement and not (outputs or name in _READING)
            if not (is_filled or (name in _FILLING and not outputs)):
                yield _Step.READS
            elif name not in _FILLING or (name == "fill" and inputs[0] in call.args):
                yield _Step.LENDS
            yield _Step.SETS_SOME
        elif writes:
            yield _Step.SETS_SOME
        elif inputs and name == "from_buffer":
            yield _Step.LENDS

    def visit(node: ast.AST, parent: ast.AST) -> Iterator[_Step]:
        children = list(ast.iter_child_nodes(node))
        match node:
            case ast.Assign(targets, value):
                yield from visit(value, node)
                if is_it(value):
                    names.update(each.id for each in targets if isinstance(each, ast.Name))
                parts = [each for each in targets if not isinstance(each, ast.Name)]
                yield from [_Step.READS] if parts and is_it(value) else ()
                yield from (_Step.SETS_SOME for each in targets if _is_set(each, is_it))
                return
            case ast.For(target, whole) | ast.comprehension(target, whole) if is_it(whole):
                last = target.elts[-1] if isinstance(target, ast.Tuple) else target
                names.add(getattr(last, "id", ""))
            case ast.ListComp() | ast.GeneratorExp():
                children.reverse()
        for child in children:
            yield from visit(child, node)
        match node:
            case ast.Call():
                yield from of_call(node, is_statement=isinstance(parent, ast.Expr))
            case ast.Attribute(part, "ctypes" | "__array_interface__") if is_it(part):
                yield _Step.LENDS
            case ast.Dict() | ast.List() | ast.Tuple() if not isinstance(parent, ast.Return):
                is_for_python = isinstance(parent, ast.For) and not _lends_items(parent)
                yield from [_Step.WRAPS] if any(map(is_it, children)) and not is_for_python else ()
            case ast.Compare(ops=[ast.Is() | ast.IsNot()]):
                pass
            case ast.BinOp() | ast.UnaryOp() | ast.Compare() | ast.AugAssign():
                yield from [_Step.READS] if any(map(is_it, children)) else ()
            case ast.If(test) | ast.IfExp(test) | ast.While(test) | ast.FormattedValue(test):
                yield from [_Step.READS] if is_it(test) else ()

    for statement in function.body:
        yield from visit(statement, function)
        yield from [_Step.SETS_ALL] if _filled_by(statement) in whole else ()


def _lends_items(loop: ast.For) -> bool:
    """Say whether a loop's variable goes to compiled code, or gives its address."""
    names = {node.id for node in ast.walk(loop.target) if isinstance(node, ast.Name)}
    nodes = list(ast.walk(loop))
    lent = [n.value for n in nodes if isinstance(n, ast.Attribute) and n.attr in _ADDRESSES]
    calls = (n for n in nodes if isinstance(n, ast.Call) and _is_compiled(verb(n.func)))
    lent += [part for call in calls for part in operands(call)]
    return any(getattr(root_of(part), "id", "") in names for part in lent)


def _filled_by(statement: ast.stmt) -> str | None:
    """Return the variable of an array whose every item a statement sets."""
    match statement:
        case ast.Assign([ast.Subscript(ast.Name(name), index)]):
            return name if ast.unparse(index) in (":", "...") else None
        case ast.Expr(ast.Call(ast.Attribute(ast.Name(name), "fill"))):
            return name
    return None


def _is_set(target: ast.expr, is_it: Callable[[ast.AST], bool]) -> bool:
    parts = target.elts if isinstance(target, ast.Tuple) else [target]
    return any(is_it(part) for part in parts if not isinstance(part, ast.Name))


@functools.lru_cache(maxsize=1024)
def may_raise(code: CodeType) -> bool:
    """Say whether a function does more than wait, print and return."""
    function = sources.definition_of(code)
    nodes = [node for each in function.body for node in ast.walk(each)] if function else []
    calls = {verb(node.func) for node in nodes if isinstance(node, ast.Call)} - {"sleep", "print"}
    return bool(calls) or any(isinstance(n, ast.Raise | ast.Assert | ast.Subscript) for n in nodes)


class FieldUses:
    """What a function, and those of the user's that it names, do with fields of any object."""

    def __init__(self, code: CodeType | None) -> None:
        first = code and sources.definition_of(code)
        self._functions = [first] if first else []
        self.names: set[str] = set()
        self.assigned: set[str] = set()  #: Fields that are given another object.
        for function in self._functions:  # The list grows as it is read.
            assert code is not None
            named = set(self._note(function)) - self.names
            found = (each for name in sorted(named) for each in path_flow.helpers_of(code)(name))
            self._functions += [each for each in found if each is not first]
            self.names |= named
        self._may_use_any = first is None or not self.names.isdisjoint(_ANY_FIELD)
        self.path_use = functools.cache(self._path_use)

    def may_use(self, field: str) -> bool:
        return self._may_use_any or field in self.names

    def _note(self, function: ast.FunctionDef) -> Iterator[str]:
        for node in itertools.chain.from_iterable(map(syntax.walk, function.body)):
            if type(node) is ast.Name:
                yield node.id
            elif type(node) is ast.Attribute:
                yield node.attr
            elif type(node) is ast.Constant and type(node.value) is str:
                yield node.value
            elif type(node) is ast.Assign:
                parts = (part for each in node.targets for part in getattr(each, "elts", [each]))
                self.assigned.update(map(path_flow.field_of, parts))

    def _path_use(self, field: str) -> tuple[bool, bool, bool]:
        """Return whether the code only reads a path, writes it, and is sure to write it first."""
        reads, writes, is_sure = [], [], True
        own = {function.name for function in self._functions}  # These may do anything with it.
        for function in self._functions:
            names = path_flow.spread(function, {f".{field}": Holds.PATH})
            nodes = list(path_flow.in_order(function))
            calls = [n for n in nodes if isinstance(n, ast.Call) and path_flow.acts_on(n, names)]
            reads += [verb(c.func) not in own and path_flow.only_looks(c, names) for c in calls]
            writes += [_writes(call, names) for call in calls]
            is_sure &= own.isdisjoint(verb(call.func) for call in calls)
            if calls and (function is not self._functions[0] or any(map(_is_choice, nodes))):
                is_sure = False
        return (
            bool(reads) and all(reads) and not self._may_use_any,
            any(writes),
            is_sure and writes[:1] == [True],
        )


def _is_choice(node: ast.AST) -> bool:
    return isinstance(node, ast.If | ast.IfExp | ast.Match | ast.For | ast.While | ast.Try)


def _writes(call: ast.Call, names: path_flow.Names) -> bool:
    if modes := path_flow.modes_of(call, names):
        return str(getattr(modes[0], "value", "")).startswith("w")
    name, owner = verb(call.func), getattr(call.func, "value", None)
    target = owner if name.startswith("write") else call.args[0] if call.args else None
    return name.startswith(_WRITING) and path_flow.holds(target, names) is Holds.PATH


field_uses = functools.lru_cache(maxsize=1024)(FieldUses)
