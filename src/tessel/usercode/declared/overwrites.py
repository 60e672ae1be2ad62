"""A proof that a task does not read its `Write` argument, and so can be given a blank.

Until a statement has set every item, each use of the array must be known not to read it.
Any other use makes the argument `ReadWrite`, as does a function with no text, or one that is known
only when it runs. A method is known by the class of its object. What is missed here costs only a
wait. Items that stay unwritten are found by the worker; see `values.blanks`.
"""

import ast
import builtins
import dis
import functools
import inspect
import itertools
import types
from collections.abc import Callable, Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np

from tessel.cpython import bytecode, native
from tessel.usercode.gating import sources
from tessel.usercode.gating.path_flow import words
from tessel.usercode.gating.syntax import walk
from tessel.usercode.modes import Mode, Shape, Use
from tessel.values.definitions import read, task_function
from tessel.values.reducers import is_compiled_function

Key = int | str
_LAYOUT = words("shape dtype ndim size itemsize nbytes strides")
_VIEWS = words("T real imag flat")
_VIEWING = words("reshape ravel view transpose squeeze swapaxes values")
_SUMMING = words("sum mean min max std var")
_BLIND: list[object] = [len, isinstance, type, id, np.shape, np.size, np.ndim, np.shares_memory]
_BLIND += [np.empty_like, np.zeros_like, np.ones_like, np.full_like]
_FILLING = np.copyto, np.put, np.place, np.putmask, np.fill_diagonal
_DEFERRED = ast.FunctionDef, ast.Lambda, ast.GeneratorExp
_INTROSPECTION = words("locals vars eval exec f_locals")
_NUMPYS_METHOD = object()


class Instance(NamedTuple):
    """An object whose methods are those of its class."""

    cls: type


def instance_like(value: Any) -> Instance | None:
    if (cls := native.real_type(value)).__dictoffset__ and not issubclass(cls, type):
        if not _looks_up_plainly(cls):
            return None
        own = native.as_real(value, vars).keys()
        if any(callable(vars(base)[name]) for base in cls.__mro__ for name in own & vars(base)):
            return None
    return Instance(cls)


def _looks_up_plainly(cls: type) -> bool:
    return not any("__getattribute__" in vars(base) for base in cls.__mro__[:-1])


@functools.cache
def _assigned(code: types.CodeType) -> set[str]:
    steps = (step for each in sources.nested_code(code) for step in dis.get_instructions(each))
    return {step.argval for step in steps if step.opname == "STORE_ATTR"}


def _method(instance: Instance, name: str) -> object:
    if (cls := instance.cls) is np.ndarray or cls is np.random.Generator:
        return _NUMPYS_METHOD
    functions = (item for base in cls.__mro__ for item in vars(base).values())
    if any(name in _assigned(each.__code__) for each in filter(inspect.isfunction, functions)):
        return None
    found = inspect.getattr_static(cls, name, None) if _looks_up_plainly(cls) else None
    return found.__get__(instance) if type(found) in (types.FunctionType, staticmethod) else None  # type: ignore[union-attr]


def proofs(function: Any, shape: Shape) -> list[tuple[Use, "Proofs"]]:
    """Return one for each `Write` argument. An item of a tuple has that of the whole."""
    wholes = {f"{key}[{at}]": key for key, length in shape.tuples.items() for at in range(length)}
    uses = (use for use in shape.objects if use.mode is Mode.WRITE)
    return [(use, Proofs(function, wholes.get(str(use.key), use.key))) for use in uses]


class Proofs:
    """One argument's, for each set of classes that the others have had."""

    def __init__(self, function: Any, key: Key) -> None:
        self._for_any = Proof(function, key)
        self._for_some = functools.lru_cache(lambda *given: Proof(function, key, dict(given)))

    def may_hold(self) -> bool:
        return self._for_any.needs_classes or self._for_any.holds()

    def hold(self, arguments: Callable[[], Iterable[tuple[str, Any]]]) -> bool:
        if self._for_any.holds():
            return True
        return self._for_some(*((name, instance_like(each)) for name, each in arguments())).holds()


class Proof:
    def __init__(self, function: Any, key: Key, given: Mapping[str, Any] = {}) -> None:
        """`given` has what is known of the other parameters."""
        self._names: list[tuple[dict[str, Any], str, object]] = []
        self._instances: list[tuple[dict[str, Any], str, Instance | None]] = []
        self._seen: set[tuple[object, ...]] = set()
        self._assigned: set[str] = set()
        self.methods: set[str] = set()
        self.needs_classes = False  #: Whether it has asked what another parameter is.
        #: Whether a variable may hold an item or a selection, which no later write reaches.
        self.may_hold_copy = False
        self._is_made = self.covers(function, key, given, is_task=True)
        self._is_made &= self.methods.isdisjoint(self._assigned)

    def holds(self) -> bool:
        """The script may have given a name that it rests on to another function."""
        return (
            self._is_made
            and all(scope.get(name) is was for scope, name, was in self._names)
            and all(instance_like(scope.get(name)) == was for scope, name, was in self._instances)
            and self.methods.isdisjoint(bytecode.assigned)
        )

    def covers(
        self, function: Any, key: Key, given: Mapping[str, Any] = {}, *, is_task: bool = False
    ) -> bool:
        owner = None
        if type(function) is types.MethodType:
            owner = function.__self__ if type(function.__self__) is Instance else None
            function, key = function.__func__, key + 1 if isinstance(key, int) else key
        function = function.py_func if is_compiled_function(type(function)) else function
        if type(function) is not types.FunctionType:
            return False
        if (call := (id(function := task_function(function)), key, owner, is_task)) in self._seen:
            return True
        self._seen.add(call)
        code = getattr(function, "__code__", None)
        if (
            not code
            or _INTROSPECTION & {*code.co_names}
            or not (text := sources.definition_of(code))
        ):
            return False
        self._assigned |= _assigned(code)
        given = {} if hasattr(function, "__wrapped__") else given  # Those are another's names.
        given = {code.co_varnames[0]: owner} if owner and code.co_argcount else given
        uses = _Uses(self, getattr(function, "py_func", function), text, key, given)
        return uses.are_harmless(is_task)

    def look_up(self, scope: dict[str, Any], name: str) -> Any:
        found = scope.get(name)
        if callable(found) or type(found) is types.ModuleType or found is None:
            self._names.append((scope, name, found))
            return found
        self._instances.append((scope, name, instance := instance_like(found)))
        return instance or self  # That leads nowhere.


class _Uses:
    """One function's, of one argument."""

    def __init__(
        self, proof: Proof, function: Any, text: ast.FunctionDef, key: Key, known: Mapping[str, Any]
    ) -> None:
        self._proof, self._function, self._text, self._given = proof, function, text, known
        self._nodes = walk(text)
        self._parents = {part: n for n in self._nodes for part in ast.iter_child_nodes(n)}
        given = text.args
        names = [each.arg for each in (*given.posonlyargs, *given.args)]
        self._spread: Key | None = None  # Its key inside `*args` or `**kwargs`.
        if isinstance(key, int) and key < len(names):
            self._parameter = names[key]
        elif key in [each.arg for each in (*given.args, *given.kwonlyargs)]:
            self._parameter = str(key)
        else:
            self._parameter = getattr(
                given.vararg if isinstance(key, int) else given.kwarg, "arg", ""
            )
            self._spread = key - len(names) if isinstance(key, int) else key
        self._aliases = {self._parameter}  # Variables that may hold it, or a part of it.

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

    def _bindings(self, name: str) -> list[ast.AST]:
        """Return the nodes that give a variable a value, as a parameter or in any other way."""
        return [
            node
            for node in self._nodes
            if name in (getattr(node, part, None) for part in ("id", "arg", "name", "asname"))
            and not isinstance(getattr(node, "ctx", None), ast.Load)
            and not isinstance(node, ast.keyword)
        ]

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
            return self._is_passed_on(parent, self._spread)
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
            case ast.keyword(str(name)):
                return self._is_given(self._parents[parent], name)
            case ast.Call(_, args) if node in args and not _has_star(args[: args.index(node)]):
                return self._is_given(parent, args.index(node))
        return False

    def _is_passed_on(self, star: ast.AST, key: Key) -> bool:
        match star, call := self._parents[star]:
            case ast.keyword(None), _:
                return self._is_given(call, key)
            case ast.Starred(), ast.Call(_, [*before, last]) if isinstance(key, int):
                return (
                    last is star
                    and not _has_star(before)
                    and self._is_given(call, key + len(before))
                )
        return False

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
                is_plain = loop.iter is pairs and position < len(parts) and not _has_star(parts)
                return is_plain and self._bind(parts[position])
        return False

    def _bind(self, target: ast.expr, *, is_whole: bool = False) -> bool:
        self._proof.may_hold_copy |= not is_whole
        if isinstance(target, ast.Name) and not isinstance(self._scope_of(target), ast.ClassDef):
            self._aliases.add(target.id)
            return True
        return isinstance(target, ast.Tuple) and all(map(self._bind, target.elts))

    def _scope_of(self, node: ast.AST) -> ast.AST:
        while not isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef):
            node = self._parents[node]
        return node

    def _is_one_of(self, callee: ast.expr, functions: tuple[object, ...]) -> bool:
        return id(self._value(callee)) in map(id, functions)

    def _is_numpys(self, callee: ast.expr) -> bool:
        """Say whether this is a ufunc, or a function or a method of NumPy's."""
        if (function := self._value(callee)) is _NUMPYS_METHOD or type(function) is np.ufunc:
            return True
        return id(function) in map(id, filter(callable, [*vars(np).values()]))

    def _value(self, node: ast.expr, depth: int = 0) -> Any:
        """Return what a variable, a method or an attribute of a module surely stands for."""
        function, code = self._function, self._function.__code__
        match node:
            case ast.Name(name) if not self._bindings(name) or name == self._text.name:
                if name in code.co_freevars:
                    return read(function.__closure__[code.co_freevars.index(name)], "cell_contents")
                found = self._proof.look_up(function.__globals__, name)
                return vars(builtins).get(name) if found is None else found
            case ast.Name(name) if len(bindings := self._bindings(name)) == 1 and depth < 4:
                match statement := self._parents.get(bindings[0]):
                    case ast.arguments() if statement is self._text.args:
                        self._proof.needs_classes = True
                        return self._given.get(name)
                    case ast.Assign(_, ast.Call() as call) if self._scope_of(call) is self._text:
                        return self._value(call, depth + 1) if name in code.co_varnames else None
            case ast.Call(callee):
                if (maker := self._value(callee, depth)) is np.random.default_rng:
                    return Instance(np.random.Generator)
                if type(maker) is type and maker.__new__ is object.__new__:  # type: ignore[comparison-overlap]
                    return Instance(maker)
            case ast.Attribute(owner, name):
                return self._attribute(self._value(owner, depth), name)
        return None

    def _attribute(self, home: Any, name: str) -> Any:
        if type(home) is Instance:
            if (method := _method(home, name)) is not _NUMPYS_METHOD:
                self._proof.methods.add(name)
            return method
        if home is np and name == "random":
            return np.random
        return self._proof.look_up(vars(home), name) if type(home) is types.ModuleType else None


def _is_whole(node: ast.AST) -> bool:
    """Say whether an expression only passes on what it is given."""
    if isinstance(node, ast.Call):
        return getattr(node.func, "attr", "") not in _VIEWING
    return isinstance(node, ast.Name)


def _is_image_filter(function: Any) -> bool:
    return inspect.isfunction(function) and function.__module__.startswith("scipy.ndimage")


def _has_star(nodes: list[ast.expr]) -> bool:
    return any(isinstance(node, ast.Starred) for node in nodes)
