"""Whether an object's private dict is only its own cache, told from the text of its class.

Each worker may fill a *memo* for itself, since an entry does not depend on which others were made.
A tally, which numbers or counts what it meets, would come out differently in each.
"""

import ast
import contextlib
import functools
import linecache
from types import FunctionType

_COUNTING = ("len", "max", "min", "sum")


@functools.lru_cache(maxsize=1024)
def is_tally(cls: type, name: str) -> bool:
    members = (each for base in cls.__mro__ for each in vars(base).values())
    functions = (getattr(each, "fget", each) for each in members)
    codes = [each.__code__ for each in functions if type(each) is FunctionType]
    places = {(code.co_filename, code.co_firstlineno) for code in codes if name in code.co_names}
    methods = [method for file, line in places if (method := _functions_in(file).get(line))]
    uses = [_Uses(method, name) for method in methods]
    is_read = any(each.is_read for each in uses)
    return any(each.numbers() or (each.updates and is_read) for each in uses)


def _functions_in(file: str) -> dict[int, ast.FunctionDef]:
    with contextlib.suppress(SyntaxError):
        nodes = ast.walk(ast.parse("".join(linecache.getlines(file))))
        functions = (node for node in nodes if isinstance(node, ast.FunctionDef))
        return {min([f.lineno, *(d.lineno for d in f.decorator_list)]): f for f in functions}
    return {}


class _Uses:
    """What one method does with the dict."""

    def __init__(self, method: ast.FunctionDef, name: str) -> None:
        self._name, self._stored = name, list[ast.expr]()
        self._variables: dict[str, ast.expr] = {}
        self.updates: list[ast.AST] = []  #: Those that build on an entry's own old value.
        # A loop may make a whole table, in the same way wherever it runs.
        loops = (node for node in ast.walk(method) if isinstance(node, ast.For | ast.While))
        in_loops = {part for loop in loops for part in ast.walk(loop)}
        for node in (node for node in ast.walk(method) if node not in in_loops):
            match node:
                case ast.Assign(targets, value):
                    self._note_assignment(node, targets, value)
                case ast.AugAssign(target) if self._key_of(target):
                    self.updates.append(node)
                case ast.Call(ast.Attribute(entry, "append" | "add")) if self._key_of(entry):
                    self.updates.append(node)
                case ast.Call(ast.Attribute(table, "setdefault"), [_, value]) if self._is_it(table):
                    self._stored.append(value)
        inside = {part for update in self.updates for part in ast.walk(update)}
        always = self._run_at_each_call(method)
        self.updates = [update for update in self.updates if update in always]
        self.is_read = any(
            isinstance(node, ast.Attribute) and node.attr == name and type(node.ctx) is ast.Load
            for node in ast.walk(method)
            if node not in inside
        )

    def numbers(self) -> bool:
        """Say whether it stores something that is made from the count of entries, or from all."""
        parts = [part for value in self._stored for part in ast.walk(value)]
        named = (self._variables.get(part.id) for part in parts if isinstance(part, ast.Name))
        parts += [part for value in named if value for part in ast.walk(value)]
        calls = (part for part in parts if isinstance(part, ast.Call) and part.args)
        return any(
            getattr(call.func, "id", "") in _COUNTING and self._is_all(call.args[0])
            for call in calls
        )

    def _run_at_each_call(self, method: ast.FunctionDef) -> set[ast.AST]:
        """Leave out what only completes an entry that the method is making."""
        found: set[ast.AST] = set()
        for statement in method.body:
            is_new = isinstance(statement, ast.Assign) and any(map(self._key_of, statement.targets))
            may_return = any(isinstance(node, ast.Return) for node in ast.walk(statement))
            if may_return or (is_new and statement not in self.updates):
                break
            found.add(statement.value if isinstance(statement, ast.Expr) else statement)
        return found

    def _note_assignment(self, node: ast.AST, targets: list[ast.expr], value: ast.expr) -> None:
        for target in targets:
            if isinstance(target, ast.Name):
                self._variables[target.id] = value
            elif key := self._key_of(target):
                self._stored.append(value)
                if isinstance(value, ast.BinOp) and self._key_of(value.left) == key:
                    self.updates.append(node)

    def _is_it(self, node: ast.AST) -> bool:
        return isinstance(node, ast.Attribute) and node.attr == self._name

    def _is_all(self, node: ast.AST) -> bool:
        match node:
            case ast.Call(ast.Attribute(table, "values" | "keys")):
                return self._is_it(table)
        return self._is_it(node)

    def _key_of(self, node: ast.AST) -> str:
        """Return the text of the key, if this is one of the dict's entries."""
        match node:
            case ast.Subscript(table, key) | ast.Call(
                ast.Attribute(table, "get" | "setdefault"), [key, *_]
            ) if self._is_it(table):
                return ast.unparse(key)
        return ""
