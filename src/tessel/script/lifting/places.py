"""Which operation an instruction of the user's is, and whether its exception could be caught.

A stand-in's methods are called by compiled code too, as when a list is sorted. They lift only what
the script itself wrote, and only if the script does not need the answer on the spot.
"""

import ast
import enum
import functools
import itertools
from collections.abc import Iterator
from types import CodeType, FrameType

from tessel.script._calling import code_of, nearest, place_of
from tessel.script.catchers import catching_line
from tessel.script.gating import sources
from tessel.script.gating.syntax import root_name
from tessel.script.lifting import table


class Operation(enum.Enum):
    OPERATOR = enum.auto()
    UPDATE = enum.auto()  #: `+=` and its like.
    ITEM = enum.auto()
    UPDATED_ITEM = enum.auto()  #: The load in `a[i] += b`.
    ATTRIBUTE = enum.auto()
    METHOD = enum.auto()
    CALL = enum.auto()
    STORE = enum.auto()
    UNPACK = enum.auto()


#: For each operation at a place, a detail: how many targets it unpacks into, or whether a
#: call's result is dropped.
Operations = dict[Operation, int]
_Key = tuple[int | None, ...]

_METHODS = table.METHODS | table.PART_METHODS | table.SAVING_METHODS
#: If the script needs the result of one of these, it needs the arguments.
_EAGER_CALLEES = {"abs", "bool", "float", "int", "len", "math", "max", "min", "np", "numpy", "sum"}
_NEEDED_FIELDS = {"test", "ifs", "slice", "iter", "context_expr", "subject", "exc", "guard"}
_CHANGING_METHODS = {"append", "extend", "insert", "pop", "remove", "setdefault", "sort", "update"}


class Places:
    def __init__(self) -> None:
        # By `place_of`, which holds while the code is alive.
        self._operations: dict[int, Operations] = {}
        self._is_clear: dict[int, bool | None] = {}  # None if the frames further out decide.
        self._codes: list[CodeType] = []

    def operations(self, frame: FrameType) -> Operations:
        if (found := self._operations.get(place_of(frame))) is None:
            code = code_of(frame)
            self._codes.append(code)
            line, end_line, column, end_column = _position(frame)
            index = _index(code.co_filename) if sources.is_users(code.co_filename) else {}
            whole, end = (line, column, end_line, end_column), (end_line, end_column)
            found = self._operations[place_of(frame)] = index.get(whole, {}) | index.get(end, {})
        return found

    def is_clear(self, frame: FrameType) -> bool:
        """Say whether an exception here is sure to end the script."""
        while isinstance(answer := nearest(frame, self._is_clear), FrameType):
            self._codes.append(answer.f_code)
            self._is_clear[place_of(answer)] = _judge(answer)
        return bool(answer)


def _position(frame: FrameType) -> tuple[int | None, ...]:
    return next(itertools.islice(frame.f_code.co_positions(), frame.f_lasti // 2, None))


def _judge(frame: FrameType) -> bool | None:
    """A library's frame may catch anything, and so may code whose text is unknown."""
    file = frame.f_code.co_filename
    if not sources.is_users(file) or not sources.tree_of(file).body:
        return False
    if catching_line(file, frame.f_lineno):
        return False
    if _answers_python(frame.f_code):
        return False
    is_top = frame.f_code.co_name == "<module>" and frame.f_globals.get("__name__") == "__main__"
    return is_top or None


def _answers_python(code: CodeType) -> bool:
    """`hasattr` and `for` catch some exceptions of properties and special methods, unseen."""
    decorators = getattr(sources.definition_of(code), "decorator_list", [])
    is_special = code.co_name.startswith("__") and code.co_name not in ("__init__", "__call__")
    return is_special or any("property" in ast.unparse(each) for each in decorators)


@functools.lru_cache(maxsize=64)
def _index(file: str) -> dict[_Key, Operations]:
    """A call or attribute is known by its end, since the compiler may move its start."""
    index: dict[_Key, Operations] = {}
    unvisited: list[tuple[ast.AST, ast.AST | None, bool]] = [(sources.tree_of(file), None, False)]
    while unvisited:
        node, parent, is_needed = unvisited.pop()
        for operation, detail in () if is_needed else _operations_of(node, parent):
            assert isinstance(node, ast.expr | ast.stmt)
            key: _Key = node.end_lineno, node.end_col_offset
            if not isinstance(node, ast.Attribute | ast.Call):
                key = node.lineno, node.col_offset, *key
            index.setdefault(key, {})[operation] = detail
        for field, value in ast.iter_fields(node):
            parts = value if isinstance(value, list) else [value]
            needs = _needs(node, parent, field, is_needed)
            unvisited += [(part, node, needs) for part in parts if isinstance(part, ast.AST)]
    return index


def _operations_of(node: ast.AST, parent: ast.AST | None) -> Iterator[tuple[Operation, int]]:
    is_called = isinstance(parent, ast.Call) and parent.func is node
    match node:
        case ast.BinOp() | ast.UnaryOp() | ast.Compare():
            yield Operation.OPERATOR, 0
        case ast.AugAssign():
            yield Operation.UPDATE, 0
        case ast.Call():
            yield Operation.CALL, isinstance(parent, ast.Expr)
        case ast.Attribute(ctx=ast.Load()) if is_called:
            if node.attr in _METHODS:
                yield Operation.METHOD, 0
        case ast.Attribute(ctx=ast.Load()):
            yield Operation.ATTRIBUTE, 0
        case ast.Subscript(ctx=ast.Load()) if not is_called:
            yield Operation.ITEM, 0
        case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
            yield Operation.STORE, 0
            if isinstance(parent, ast.AugAssign):
                yield Operation.UPDATED_ITEM, 0
        case ast.Tuple(ctx=ast.Store()) | ast.List(ctx=ast.Store()):
            if len(node.elts) > 1 and not any(isinstance(item, ast.Starred) for item in node.elts):
                yield Operation.UNPACK, len(node.elts)


def _needs(node: ast.AST, parent: ast.AST | None, field: str, is_needed: bool) -> bool:
    """Say whether the script waits for this field of a node in any case."""
    match node:
        case ast.Assert():
            return False
        case ast.Attribute(ctx=ast.Load()) if isinstance(parent, ast.Call) and parent.func is node:
            return is_needed or node.attr not in _METHODS
        case ast.Attribute() | ast.Subscript():
            return is_needed or field == "slice" or not isinstance(node.ctx, ast.Load)
        case ast.Compare() if isinstance(node.ops[0], ast.In | ast.NotIn | ast.Is | ast.IsNot):
            return True
        case ast.BinOp() | ast.UnaryOp() | ast.Compare() | ast.BoolOp() | ast.Tuple():
            return is_needed
        case ast.Call():
            return is_needed and (field == "func" or root_name(node.func) in _EAGER_CALLEES)
    return field in _NEEDED_FIELDS or isinstance(node, ast.Starred)


def may_change_its_object(name: str) -> bool:
    """Say whether a class of the user's has a member of this name that assigns to anything.

    A future's class is unknown, and a task must not fill a cache in what it only reads.
    """
    return name in _changing_members(len(sources.texts))


@functools.lru_cache(maxsize=1)
def _changing_members(file_count: int) -> frozenset[str]:
    files = [file for file in list(sources.texts) if "class " in sources.text_of(file)]
    return frozenset().union(*map(_changing_members_in, files))


@functools.cache
def _changing_members_in(file: str) -> set[str]:
    classes = (node for node in ast.walk(sources.tree_of(file)) if isinstance(node, ast.ClassDef))
    members = (each for cls in classes for each in cls.body if isinstance(each, ast.FunctionDef))
    return {member.name for member in members if any(map(_is_change, ast.walk(member)))}


def _is_change(node: ast.AST) -> bool:
    match node:
        case ast.Attribute(attr=name, ctx=ast.Load()) | ast.Name(id=name):
            return name in _CHANGING_METHODS or name in ("cached_property", "next", "setattr")
        case ast.Attribute() | ast.Global() | ast.Nonlocal():
            return True
    return isinstance(node, ast.Subscript) and not isinstance(node.ctx, ast.Load)
