"""The user's definitions, under keys that a script and its workers share.

A *definition* is something whose identity must survive a round trip: a class, function, closure
cell, enum member, sentinel or module of the user's, or the body of a function. Values name them by
key. The script invents the keys, from names and meaning but never from addresses or line numbers.
A worker builds each definition once, from a recipe that came with a task's code (see `reach`).
"""

import sys
from collections import Counter
from collections.abc import Callable
from types import CodeType, FunctionType, ModuleType
from typing import Any

from tessel.cpython.bytecode import summarize
from tessel.values import hooks, identity


class Namespace:
    """The globals of some functions. Usually they are a module's."""

    def __init__(self, names: dict[str, Any], module: ModuleType | None = None) -> None:
        self.names, self.module = names, module


class Body:
    """Code, and the globals that it runs in. All closures made by one `def` share a body."""

    def __init__(self, code: CodeType, namespace: Namespace) -> None:
        self.code, self.namespace = code, namespace
        self.running = code  #: With the hooks that it has in this process.
        self.has_named_function = False


class Catalog:
    def __init__(self) -> None:
        self.objects: dict[str, Any] = {}
        self.keys: dict[int, str] = {}  #: By id.
        self.recipes: dict[str, Callable[[], Any]] = {}
        #: Definitions that some value on the cluster may hold, so that a task could meet them
        #: without naming them. True if the script supplied that value, and not a task.
        self.portable: dict[str, bool] = {}
        self.epoch = 0  #: Rises whenever `portable` changes.
        #: Those that go by version instead, and whether new ones do; see `holdings`.
        self.tracked: set[str] = set()
        self.is_tracking = False
        #: Whether lambdas and closures get keys too. Those in arguments may come by the million.
        self.naming_all = False
        self._namespaces: dict[int, Namespace] = {}
        self._bodies: dict[tuple[CodeType, int], Body] = {}
        self._uses: Counter[str] = Counter()

    def add(self, definition: Any, name: str) -> str:
        """Return the definition's key, making one from `name` if it has none."""
        key = self.keys.get(id(definition))
        if key is None:
            self._uses[name] += 1
            key = name if self._uses[name] == 1 else f"{name}#{self._uses[name]}"
            self._bind(key, definition)
        return key

    def add_function(self, function: FunctionType) -> str:
        body = self.body(function.__code__, function.__globals__)
        body.has_named_function = True
        return self.add(function, f"{self.add_body(body)}()")

    def add_class(self, cls: type) -> str:
        return self.add(cls, f"{cls.__module__}:{cls.__qualname__}")

    def add_body(self, body: Body) -> str:
        digest = summarize(body.code).digest % 16**8
        name = f"{body.namespace.names.get('__name__')}:{body.code.co_qualname}@{digest:x}"
        return self.add(body, name)

    def get(self, key: str) -> Any:
        if key not in self.objects:
            if key not in self.recipes:
                raise LookupError(
                    f"a value holds {key}, which this task's code does not name. Name it in the"
                    " task, or pass it as an argument"
                )
            self._bind(key, self.recipes[key]())
        return self.objects[key]

    def namespace(self, names: dict[str, Any]) -> Namespace:
        if id(names) not in self._namespaces:
            module = sys.modules.get(names.get("__name__", ""))
            owned = isinstance(module, ModuleType) and vars(module) is names
            self._namespaces[id(names)] = Namespace(names, module if owned else None)
        return self._namespaces[id(names)]

    def module_namespace(self, module: ModuleType) -> Namespace:
        namespace = self.namespace(vars(module))
        namespace.module = module
        return namespace

    def body(self, code: CodeType, names: dict[str, Any]) -> Body:
        body = self._bodies.get((code, id(names)))
        if body is None:
            original = hooks.original_code(code)
            if (body := self._bodies.get((original, id(names)))) is None:
                body = Body(original, self.namespace(names))
                body.running = identity.watch_all(original) if hooks.in_worker else code
            self._bodies[code, id(names)] = self._bodies[original, id(names)] = body
        return body

    def make_portable(self, key: str, *, supplied: bool = False) -> None:
        if self.is_tracking and not supplied and key not in self.portable:
            self.tracked.add(key)
        elif key not in self.portable or supplied > self.portable[key]:
            self.portable[key] = supplied
            self.epoch += 1

    def _bind(self, key: str, definition: Any) -> None:
        self.objects[key] = definition
        self.keys[id(definition)] = key


catalog = Catalog()
