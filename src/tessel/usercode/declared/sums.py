"""A proof that a task only updates its `Accumulate` argument, and so can be given a recorder.

Each use of the argument must be a statement that a log repeats exactly, or lead only to such: by a
variable, or by a function of the user's. Any other use makes the argument `ReadWrite`, which costs
only a wait. What also depends on the call's values is left to `accumulators`.
"""

import ast
import contextlib
from collections.abc import Callable, Iterator, Mapping
from types import MethodType
from typing import Any, NamedTuple

import numpy as np

from tessel.usercode.declared.proofs import Key, Premises, Uses, has_star
from tessel.usercode.gating import sources
from tessel.usercode.gating.path_flow import verb, words
from tessel.usercode.gating.syntax import walk
from tessel.values.recorder import METHODS
from tessel.values.reducers import is_compiled_function

_OPERATORS = {"Mult": "mul", "Div": "truediv", "MatMult": "matmul"}
_STRICT = words("errstate seterr simplefilter filterwarnings")
_MAKERS = int, float, str, len, np.zeros, np.ones, np.zeros_like
_MOST_STEPS = 16  # Of a path, and of calls inside calls.


class Step(NamedTuple):
    is_field: bool
    key: Any = ...  #: The dots, unless it is a constant.
    text: str = ""  #: Of any other key.

    def may_be(self, other: "Step") -> bool:
        return self.key == other.key or not (type(self.key) is type(other.key) is str)


Path = tuple[Step, ...]  #: From the accumulator to a part of it.
ANY, _LISTED = Step(False), Step(False, ..., "any position")


class Update(NamedTuple):
    path: Path
    method: str  #: That of the part, such as `append`, `__iadd__` or `__setitem__`.


class Proof(Premises):
    def __init__(
        self, function: Any, key: Key, given: Mapping[str, Any] = {}, *, depth: int = 0
    ) -> None:
        """`depth` is the number of containers around the accumulators."""
        super().__init__()
        self.depth = depth
        self.updates: set[Update] = set()
        self.places: set[Path] = set()  #: The parts that it assigns to.
        self.kept: set[Path] = set()  #: Where it may store an object that the task still has.
        self.made: set[Path] = set()  #: And where one that it has not.
        self.keys: set[str] = set()  #: The variables that are keys of parts which it updates.
        self.is_guarded = False  #: Whether the task may catch the error of an update.
        self.has_methods = False  #: Whether it needs the recorder to have the class's methods.
        self.acts_after = False  #: Whether it may call a function after an update.
        self.is_strict = False  #: Whether it may turn NumPy's warnings into errors.
        uses = _Uses.of(self, function, key, given)
        self.conclude(uses is not None and uses.follow((), 0) is not None)
        #: Whether it may update an object that it has stored. Its own name for that would miss it.
        self.may_reach_operand = self._updates_in(self.kept, Step.may_be)
        #: Whether that is likely, or a replay could not tell it from a harmless update.
        self.reaches_operand = self.may_reach_operand and (
            self._updates_in(self.kept, lambda kept, step: kept in (step, _LISTED))
            or self._updates_in(self.made, Step.may_be)
        )

    def _updates_in(self, places: set[Path], is_same: Callable[[Step, Step], bool]) -> bool:
        return any(
            len(place) <= len(path) and all(map(is_same, place, path))
            for place in places
            for path, _ in self.updates
        )


class _Uses(Uses[Proof]):
    def follow(self, start: Path, level: int) -> set[Path] | None:
        """Note the updates. Return the parts that the function gives back, or None for no proof."""
        deferring = ast.Yield, ast.YieldFrom, ast.Await
        if level > _MOST_STEPS or any(isinstance(node, deferring) for node in self._nodes):
            return None
        self._aliases = [(self._parameter, start)]
        self._level, self._returned, self._updating = level, set[Path](), set[Any]()
        self._proof.is_strict |= not _STRICT.isdisjoint(self._function.__code__.co_names)
        shared = [n.names for n in self._nodes if isinstance(n, ast.Global | ast.Nonlocal)]
        for name, path in self._aliases:  # The list grows as it is read.
            uses = (node for node in self._nodes if isinstance(node, ast.Name) and node.id == name)
            if any(name in each for each in shared) or not all(self._adds(n, path) for n in uses):
                return None
        self._proof.acts_after |= any(map(self._is_followed, self._updating))
        return self._returned

    def _is_followed(self, update: Any) -> bool:
        """Say whether a call that is no update may come after this one."""
        since, node = (update.end_lineno, update.end_col_offset), update
        while (node := self._parents[node]) is not self._text:
            if not isinstance(node, ast.Expr | ast.If | ast.With | ast.Try):  # It may repeat.
                since = min(since, (getattr(node, "lineno", 0), 0))
        calls = {each for each in self._nodes if isinstance(each, ast.Call)} - self._updating
        return any((each.lineno, each.col_offset) >= since for each in calls)

    def _adds(self, node: ast.AST, path: Path) -> bool:
        """Say whether this expression, which gives a part, is only updated."""
        parent, proof = self._parents[node], self._proof
        if self._spread is not None and getattr(node, "id", None) == self._parameter:
            return self._is_handed_on(node, path)
        if not isinstance(getattr(node, "ctx", ast.Load()), ast.Load):
            return self._is_target(node, path)
        match parent:
            case ast.Expr():
                return isinstance(node, ast.Call)
            case ast.Compare(_, [ast.Is() | ast.IsNot()], [ast.Constant(None)]):
                return len(path) <= proof.depth
            case ast.Assign([target]):
                return self._bind(target, path)
            case ast.Tuple(items) if targets := self._unpacked_into(parent):
                return self._bind(targets[items.index(node)], path)  # type: ignore[arg-type]
            case ast.Subscript(whole, key) if whole is node:
                if not isinstance(self._parents[parent], ast.Assign) or _is_read(parent):
                    proof.keys.update(_variables(key))
                step = (
                    Step(False, key.value)
                    if isinstance(key, ast.Constant)
                    else Step(False, ..., ast.unparse(key))
                )
                return self._adds(parent, (*path, step))
            case ast.Return() if self._level and self._scope_of(parent) is self._text:
                self._returned.add(path)
                return True
            case _ if len(path) < proof.depth:
                return self._is_gone_through(node, (*path, ANY)) or self._is_handed_on(node, path)
            case ast.Attribute(_, name) if getattr(self._parents[parent], "func", None) is parent:
                return self._is_method(self._parents[parent], name, path)
            case ast.Attribute(_, name):
                return not name.startswith("__") and self._adds(parent, (*path, Step(True, name)))
        return (
            self._is_result(node) or self._is_output(node, path) or self._is_handed_on(node, path)
        )

    def _unpacked_into(self, values: ast.Tuple) -> list[ast.expr]:
        match self._parents[values]:
            case ast.Assign([ast.Tuple(targets)]) if len(targets) == len(values.elts):
                return [] if has_star(targets + values.elts) else targets
        return []

    def _is_target(self, node: ast.AST, path: Path) -> bool:
        statement, is_name = self._parents[node], isinstance(node, ast.Name)
        if is_name and not isinstance(statement, ast.AugAssign):
            return True
        if len(path) - (not is_name) < self._proof.depth or isinstance(node.ctx, ast.Del):  # type: ignore[attr-defined]
            return False
        if isinstance(statement, ast.AugAssign):
            name = type(statement.op).__name__
            name = _OPERATORS.get(name, name.removeprefix("Bit").lower())
            self._note(statement, path, f"__i{name}__", ANY, [statement.value])
        if not is_name:
            match statement:
                case ast.AugAssign():
                    stored: list[ast.AST] = []
                case ast.Assign([_], value):
                    stored = [value]
                case _:  # It may get another name too.
                    stored = [node]
            method = "__setattr__" if path[-1].is_field else "__setitem__"
            self._note(statement, path[:-1], method, path[-1], stored)
            self._proof.places.add(path)
        return True

    def _is_method(self, call: Any, name: str, path: Path) -> bool:
        if not path and (uses := self._of_own_method(call.func)):
            self._proof.has_methods = True
            return self._is_only_updated_by(call, uses, path)
        operands = [*call.args, *(each.value for each in call.keywords)]
        if name in ("setdefault", "update", "subtract") and operands:
            self._proof.keys.update(_variables(operands[0]))
        if name == "setdefault":
            self._note(call, path, name, ANY, operands[1:])
            return self._adds(call, (*path, ANY))
        is_listing = name in ("append", "appendleft", "extend", "insert")
        self._note(call, path, name, _LISTED if is_listing else ANY, operands)
        return name in METHODS and isinstance(self._parents[call], ast.Expr)

    def _of_own_method(self, callee: ast.expr) -> "_Uses | None":
        """`super()` would take the accumulator without naming it."""
        method = self._value(callee)
        if type(method) is not MethodType or "__class__" in method.__code__.co_freevars:
            return None
        return None if hasattr(method, "__wrapped__") else self.of(self._proof, method, -1, {})

    def _is_output(self, node: ast.AST, path: Path) -> bool:
        """Say whether it is what a ufunc updates in place."""
        call, _ = self._passing(node) or (None, None)
        if not isinstance(call, ast.Call) or not isinstance(self._parents[call], ast.Expr):
            return False
        match call:
            case ast.Call(ast.Attribute(ufunc, "at"), [target, *_], []):
                pass
            case ast.Call(ufunc, _, keywords):
                target = next((each.value for each in keywords if each.arg == "out"), call)
        if type(self._value(ufunc)) is not np.ufunc or ast.dump(target) != ast.dump(node):
            return False
        self._note(call, path, "__array_ufunc__", ANY, [])
        return True

    def _is_result(self, node: ast.AST) -> bool:
        """The script deals with an accumulator that its task returns by name."""
        if self._level or getattr(node, "id", None) != self._parameter:
            return False
        while isinstance(parent := self._parents[node], ast.Tuple | ast.List):
            node = parent
        return isinstance(parent, ast.Return) and self._scope_of(parent) is self._text

    def _is_handed_on(self, node: ast.AST, path: Path) -> bool:
        call, key = self._passing(node) or (None, 0)
        callee = self._value(call.func) if isinstance(call, ast.Call) else None
        uses = None if is_compiled_function(type(callee)) else self.of(self._proof, callee, key, {})
        return call is not None and uses is not None and self._is_only_updated_by(call, uses, path)

    def _is_only_updated_by(self, call: ast.AST, uses: "_Uses", path: Path) -> bool:
        if (given := uses.follow(path, self._level + 1)) is None:
            return False
        self._proof.is_guarded |= self._is_guarded(call)
        self._updating.add(call)
        return all(self._adds(call, each) for each in given)

    def _is_gone_through(self, node: ast.AST, item: Path, place: tuple[int, ...] = ()) -> bool:
        """`node` gives several accumulators, each at this place in nested tuples."""
        match parent := self._parents[node]:
            case ast.For(target) if parent.iter is node:
                for index in place:
                    if not isinstance(target, ast.Tuple) or has_star(target.elts):
                        return False
                    target = target.elts[min(index, len(target.elts) - 1)]
                return self._bind(target, item)
            case ast.Attribute(_, "values" | "items" as name) if not place:
                call = self._parents[parent]
                is_called = getattr(call, "func", None) is parent
                return is_called and self._is_gone_through(call, item, (1,) * (name == "items"))
            case ast.Call(callee, args) if node in args and not has_star(args):
                index = args.index(node) + (self._value(callee) is enumerate)
                is_paired = self._is_one_of(callee, (enumerate, zip))
                return is_paired and self._is_gone_through(parent, item, (index, *place))
        return False

    def _bind(self, target: ast.expr, path: Path) -> bool:
        if not isinstance(target, ast.Name) or isinstance(self._scope_of(target), ast.ClassDef):
            return False
        if (target.id, path) not in self._aliases:
            self._aliases.append((target.id, path))
        is_same = target.id != self._parameter or path == self._aliases[0][1]
        return is_same and len(path) < _MOST_STEPS

    def _note(self, node: ast.AST, path: Path, method: str, at: Step, operands: list[Any]) -> None:
        proof = self._proof
        proof.updates.add(Update(path, method))
        self._updating.add(node)
        if not all(map(self._is_new, operands)):
            proof.kept.add((*path, at))
        elif not all(isinstance(each, ast.Constant) for each in operands):
            proof.made.add((*path, at))
        proof.is_guarded |= self._is_guarded(node)

    def _is_new(self, node: ast.AST | None) -> bool:
        """Say whether no variable holds an expression's value, or any part of it."""
        match node:
            case ast.List(items) | ast.Tuple(items) | ast.Set(items) | ast.Dict(_, items):
                return all(map(self._is_new, items))
            case ast.Call(callee, args, keywords):
                empty = () if args or keywords else (list, dict, set)
                return self._is_one_of(callee, (*_MAKERS, *empty))
        return isinstance(node, ast.Constant | ast.JoinedStr)

    def _is_guarded(self, node: ast.AST, is_inner_call: bool = False) -> bool:
        while (parent := self._parents[node]) is not self._text:
            match parent:
                case ast.Try() | ast.TryStar() if parent.handlers and node in parent.body:
                    return True
                case ast.With(items) if not all(self._passes_errors(i.context_expr) for i in items):
                    return True
                case ast.FunctionDef(name, decorator_list=[]) if not is_inner_call:
                    return isinstance(self._parents[parent], ast.ClassDef) or any(
                        getattr(self._parents[use], "func", None) is not use
                        or self._is_guarded(use, is_inner_call=True)
                        for use in self._nodes
                        if getattr(use, "id", None) == name
                    )
                case ast.FunctionDef() | ast.AsyncFunctionDef():  # Anything may call it.
                    return True
            node = parent
        return False

    def _passes_errors(self, manager: ast.expr) -> bool:
        if not isinstance(manager, ast.Call):
            return False
        if (maker := self._value(manager.func)) is None:
            return verb(manager.func).startswith("open")
        if maker is contextlib.suppress or maker is contextlib.ExitStack:
            return False
        is_class = isinstance(maker, type)
        code = getattr(
            getattr(maker, "__exit__" if is_class else "__wrapped__", maker), "__code__", None
        )
        if not (code and sources.is_users(code.co_filename)):
            return True
        nodes = walk(text) if (text := sources.definition_of(code)) else []
        if is_class:  # It must neither look at the error nor swallow it.
            results = (each.value for each in nodes if isinstance(each, ast.Return) and each.value)
            given = {each.arg for each in nodes if isinstance(each, ast.arg)} - {"self"}
            is_blind = given.isdisjoint(getattr(each, "id", "") for each in nodes)
            return bool(nodes) and is_blind and {*map(ast.unparse, results)} <= {"False", "None"}
        has_guards = any(
            isinstance(each, ast.ExceptHandler | ast.With | ast.Return) for each in nodes
        )
        return any(isinstance(each, ast.Yield) for each in nodes) and not has_guards


def _is_read(node: ast.Subscript) -> bool:
    return isinstance(node.ctx, ast.Load)


def _variables(key: ast.AST | None) -> Iterator[str]:
    match key:
        case ast.Name(name):
            yield name
        case ast.Tuple(items) | ast.List(items) | ast.Dict(items):
            for item in items:
                yield from _variables(item)
