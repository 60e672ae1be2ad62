"""A proof that a task does not read its `Write` argument, and so can be given a blank.

Until a statement has set every item, each use of the array must be known not to read it.
Any other use makes the argument `ReadWrite`, as does a function with no text, or one that is known
only when it runs. A method is known by the class of its object. What is missed here costs only a
wait. Items that stay unwritten are found by the worker; see `values.blanks`.
"""

import ast
import functools
import inspect
import itertools
from collections.abc import Mapping
from typing import Any

import numpy as np

from tessel.usercode.declared.proofs import NUMPYS_METHOD, Key, Premises, Proofs, Uses, has_star
from tessel.usercode.gating.path_flow import words
from tessel.usercode.gating.syntax import walk
from tessel.usercode.modes import Mode, Shape, Use

_LAYOUT = words("shape dtype ndim size itemsize nbytes strides")
_VIEWS = words("T real imag flat")
_VIEWING = words("reshape ravel view transpose squeeze swapaxes values")
_SUMMING = words("sum mean min max std var")
_BLIND: list[object] = [len, isinstance, type, id, np.shape, np.size, np.ndim, np.shares_memory]
_BLIND += [np.empty_like, np.zeros_like, np.ones_like, np.full_like]
_FILLING = np.copyto, np.put, np.place, np.putmask, np.fill_diagonal
_DEFERRED = ast.FunctionDef, ast.Lambda, ast.GeneratorExp


def proofs(function: Any, shape: Shape) -> list[tuple[Use, "Proofs[Proof]"]]:
    """Return one for each `Write` argument. An item of a tuple has that of the whole."""
    uses = (use for use in shape.objects if use.mode is Mode.WRITE)
    return [(use, Proofs(Proof, function, shape.whole_of(use.key))) for use in uses]


class Proof(Premises):
    def __init__(self, function: Any, key: Key, given: Mapping[str, Any] = {}) -> None:
        """`given` has what is known of the other parameters."""
        super().__init__()
        self._seen: set[tuple[object, ...]] = set()
        #: Whether a variable may hold an item or a selection, which no later write reaches.
        self.may_hold_copy = False
        self.conclude(self.covers(function, key, given, is_task=True))

    def covers(
        self, function: Any, key: Key, given: Mapping[str, Any] = {}, *, is_task: bool = False
    ) -> bool:
        if (uses := _Uses.of(self, function, key, given)) is None:
            return False
        if (call := (uses.identity, is_task)) in self._seen:
            return True
        self._seen.add(call)
        return uses.are_harmless(is_task)


class _Uses(Uses[Proof]):
    @functools.cached_property
    def _aliases(self) -> set[str]:
        """The variables that may hold it, or a part of it."""
        return {self._parameter}

    def are_harmless(self, is_task: bool) -> bool:
        body = list(itertools.takewhile(lambda each: not self._fills(each), self._text.body))
        body += self._text.body[len(body) :][:1]
        count = 0
        is_in_order = is_task and not any(
            isinstance(n, _DEFERRED) and n is not self._text for n in self._nodes
        )
        while count < len(self._aliases):
            count = len(self._aliases)
            uses = [self._uses_in(statement) for statement in body]
            # If nothing is written after a look, the worker finds any blank item that it saw.
            while is_in_order and uses and all(map(self._is_only_a_look, uses[-1])):
                uses.pop()
            if not all(map(self._is_harmless, itertools.chain(*uses))):
                return False
            if self._proof.may_hold_copy and not self._reads_no_copy():
                return False
        shared = (n.names for n in self._nodes if isinstance(n, ast.Global | ast.Nonlocal))
        return all(map(self._aliases.isdisjoint, shared))

    def _reads_no_copy(self) -> bool:
        others = [node for node in self._uses_in(self._text) if node.id != self._parameter]
        returns = (node for node in self._nodes if isinstance(node, ast.Return))
        is_returned = any(node in others for each in returns for node in self._uses_in(each))
        return not is_returned and all(map(self._is_harmless, others))

    def _uses_in(self, statement: ast.stmt) -> list[ast.Name]:
        return [n for n in walk(statement) if isinstance(n, ast.Name) and n.id in self._aliases]

    def _fills(self, statement: ast.stmt) -> bool:
        """Say whether a statement sets every item."""
        match statement:
            case ast.Assign([ast.Subscript(ast.Name(name), index)]):
                is_whole = set(ast.unparse(index).strip("()").split(", ")) <= {":", "..."}
            case ast.Expr(ast.Call(ast.Attribute(ast.Name(name), "fill"))):
                is_whole = True
            case ast.Expr(ast.Call(callee, _, [ast.keyword("out", ast.Name(name))])):
                is_whole = self._is_numpys(callee)
            case _:
                return False
        before = self._text.body[: self._text.body.index(statement)]
        is_same = all(map({*self._bindings(name)}.isdisjoint, map(walk, before)))
        return is_whole and is_same and name == self._parameter

    def _is_only_a_look(self, node: ast.AST) -> bool:
        match parent := self._parents[node]:
            case ast.Subscript(ctx=ast.Load()):
                return self._is_only_a_look(parent)
            case ast.Attribute(_, name):
                return name in _SUMMING
            case ast.Call(callee, [first, *_]):
                summing = (np.sum, np.mean) if first is node else ()  # A later one is `out`.
                return self._is_one_of(callee, (float, int, print, np.save, *summing))
        return isinstance(parent, ast.BinOp | ast.FormattedValue | ast.Return)

    def _is_harmless(self, node: ast.AST) -> bool:
        """`node` gives the array, a part of it, or a container of such."""
        parent = self._parents[node]
        if isinstance(getattr(node, "ctx", None), ast.Store | ast.Del):
            return not isinstance(parent, ast.AugAssign)
        if self._spread is not None and getattr(node, "id", None) == self._parameter:
            return (passed := self._passing(node)) is not None and self._is_given(*passed)
        match parent:
            case ast.Expr() | ast.Compare(ops=[ast.Is() | ast.IsNot()]):
                return True
            case ast.Return():
                self._proof.may_hold_copy |= not _is_whole(node)
                return self._scope_of(parent) is self._text
            case ast.Subscript(whole) if whole is node:
                return self._is_harmless(parent)
            case ast.Tuple() | ast.List():
                return self._is_harmless(parent)
            case ast.Assign(targets):
                return all(self._bind(each, is_whole=_is_whole(node)) for each in targets)
            case ast.For(target) | ast.comprehension(target) if parent.iter is node:
                return self._bind(target)
            case ast.Attribute(_, name) if getattr(self._parents[parent], "func", None) is parent:
                call = self._parents[parent]
                if name == "items":
                    return self._is_unpacked(call, 1)
                return name == "fill" or (name in _VIEWING and self._is_harmless(call))
            case ast.Attribute(_, name):
                return name in _LAYOUT or (name in _VIEWS and self._is_harmless(parent))
        return (passed := self._passing(node)) is not None and self._is_given(*passed)

    def _is_given(self, call: ast.AST, key: Key) -> bool:
        if not isinstance(call, ast.Call):
            return False
        if key == 0 and self._is_one_of(call.func, (*_BLIND, *_FILLING)):
            return True
        if isinstance(key, int) and self._is_one_of(call.func, (enumerate, zip)):
            return self._is_unpacked(call, key + (self._value(call.func) is enumerate))
        is_output = key == "out" and self._is_numpys(call.func)
        is_output |= key == "output" and _is_image_filter(self._value(call.func))
        is_unread = is_output or self._proof.covers(self._value(call.func), key)
        return is_unread and self._is_harmless(call)  # Its result may be the array.

    def _is_unpacked(self, pairs: ast.AST, position: int) -> bool:
        match loop := self._parents[pairs]:
            case ast.For(ast.Tuple(parts)) | ast.comprehension(ast.Tuple(parts)):
                is_plain = loop.iter is pairs and position < len(parts) and not has_star(parts)
                return is_plain and self._bind(parts[position])
        return False

    def _bind(self, target: ast.expr, *, is_whole: bool = False) -> bool:
        self._proof.may_hold_copy |= not is_whole
        if isinstance(target, ast.Name) and not isinstance(self._scope_of(target), ast.ClassDef):
            self._aliases.add(target.id)
            return True
        return isinstance(target, ast.Tuple) and all(map(self._bind, target.elts))

    def _is_numpys(self, callee: ast.expr) -> bool:
        """Say whether this is a ufunc, or a function or a method of NumPy's."""
        if (function := self._value(callee)) is NUMPYS_METHOD or type(function) is np.ufunc:
            return True
        return id(function) in map(id, filter(callable, [*vars(np).values()]))


def _is_whole(node: ast.AST) -> bool:
    """Say whether an expression only passes on what it is given."""
    if isinstance(node, ast.Call):
        return getattr(node.func, "attr", "") not in _VIEWING
    return isinstance(node, ast.Name)


def _is_image_filter(function: Any) -> bool:
    return inspect.isfunction(function) and function.__module__.startswith("scipy.ndimage")
