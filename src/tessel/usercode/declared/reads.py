"""What a task's code does with the fields of its arguments, told from its text; see `fields`."""

import ast
import functools
import itertools
from collections.abc import Iterator
from types import CodeType

from tessel.usercode.gating import path_flow, sources, syntax
from tessel.usercode.gating.path_flow import Holds, verb, words

_ANY_FIELD = words("asdict astuple vars getattr setattr __dict__ _asdict model_dump values items")
_PASSING = words("asarray asanyarray ascontiguousarray atleast_1d atleast_2d get getattr")
#: The methods that Python calls for each kind of syntax.
_SPECIAL: dict[type, tuple[str, ...]] = {
    ast.Call: ("call",),
    ast.Subscript: ("getitem", "setitem", "delitem"),
    ast.withitem: ("enter", "exit"),
    ast.For: ("iter", "next"),
    ast.comprehension: ("iter", "next"),
    ast.AugAssign: ("iadd", "isub", "imul", "itruediv", "ior"),
}
_WRITING = ("write", "save", "to_", "dump", "tofile")


def root_of(node: ast.AST) -> ast.Name | None:
    """Return the variable that an expression is, or is a part of."""
    while isinstance(node, ast.Attribute | ast.Subscript):
        node = node.value
    return node if isinstance(node, ast.Name) else None


@functools.lru_cache(maxsize=1024)
def may_raise(code: CodeType) -> bool:
    """Say whether a function does more than wait, print and return."""
    function = sources.definition_of(code)
    nodes = [node for each in function.body for node in ast.walk(each)] if function else []
    calls = {verb(node.func) for node in nodes if isinstance(node, ast.Call)} - {"sleep", "print"}
    return bool(calls) or any(isinstance(n, ast.Raise | ast.Assert | ast.Subscript) for n in nodes)


def may_reshape(function: object) -> bool:
    """Say whether a task may give an array that it did not make another layout, in place."""
    return any(map(_reshapes, field_uses(getattr(function, "__code__", None)).functions))


def _reshapes(function: ast.FunctionDef) -> bool:
    made, changed = set[str](), set[str]()
    for node in syntax.walk(function):
        match node:
            case ast.Assign([ast.Name(name)], ast.Call(maker)) if verb(maker) not in _PASSING:
                made.add(name)
            case ast.Attribute(array, "shape" | "dtype" | "strides", ast.Store()) | ast.Expr(
                ast.Call(ast.Attribute(array, "resize"))
            ):
                changed.add(getattr(array, "id", ""))
    return bool(changed - {"self"} - (made - {each.arg for each in function.args.args}))


class FieldUses:
    """What a function, and those of the user's that it names, do with fields of any object."""

    def __init__(self, code: CodeType | None) -> None:
        first = code and sources.definition_of(code)
        self.functions = [first] if first else []
        self.names: set[str] = set()
        self.assigned: set[str] = set()  #: Fields that are given another object.
        for function in self.functions:  # The list grows as it is read.
            assert code is not None
            named = set(self._note(function)) - self.names
            found = (each for name in sorted(named) for each in path_flow.helpers_of(code)(name))
            self.functions += [each for each in found if each is not first]
            self.names |= named
        self._may_use_any = first is None or not self.names.isdisjoint(_ANY_FIELD)
        self.path_use = functools.cache(self._path_use)

    def may_use(self, field: str) -> bool:
        return self._may_use_any or field in self.names

    def _note(self, function: ast.FunctionDef) -> Iterator[str]:
        nodes = syntax.walk(function)
        own = {node.arg for node in nodes if type(node) is ast.arg}
        own |= {node.id for node in nodes if type(node) is ast.Name and type(node.ctx) is ast.Store}
        for node in itertools.chain.from_iterable(map(syntax.walk, function.body)):
            if type(node) in _SPECIAL and _subject(node) in own:
                yield from (f"__{name}__" for name in _SPECIAL[type(node)])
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
        own = {function.name for function in self.functions}  # These may do anything with it.
        for function in self.functions:
            names = path_flow.spread(function, {f".{field}": Holds.PATH})
            nodes = list(path_flow.in_order(function))
            calls = [n for n in nodes if isinstance(n, ast.Call) and path_flow.acts_on(n, names)]
            reads += [verb(c.func) not in own and path_flow.only_looks(c, names) for c in calls]
            writes += [_writes(call, names) for call in calls]
            is_sure &= own.isdisjoint(verb(call.func) for call in calls)
            if calls and (function is not self.functions[0] or any(map(_is_choice, nodes))):
                is_sure = False
        return (
            bool(reads) and all(reads) and not self._may_use_any,
            any(writes),
            is_sure and writes[:1] == [True],
        )


def _subject(node: ast.AST) -> str | None:
    """Return the variable on which, or on whose item, an operation is."""
    match node:
        case ast.Name(name):
            return name
        case ast.Call(part) | ast.Subscript(part) | ast.withitem(part) | ast.AugAssign(part):
            return _subject(part)
        case ast.For(_, part) | ast.comprehension(_, part):
            return _subject(part)
    return None


def _is_choice(node: ast.AST) -> bool:
    return isinstance(node, ast.If | ast.IfExp | ast.Match | ast.For | ast.While | ast.Try)


def _writes(call: ast.Call, names: path_flow.Names) -> bool:
    if modes := path_flow.modes_of(call, names):
        return str(getattr(modes[0], "value", "")).startswith("w")
    name, owner = verb(call.func), getattr(call.func, "value", None)
    target = owner if name.startswith("write") else call.args[0] if call.args else None
    return name.startswith(_WRITING) and path_flow.holds(target, names) is Holds.PATH


field_uses = functools.lru_cache(maxsize=1024)(FieldUses)
