"""The user's files, by the names in them: what each stands for, and what a function can reach."""

import ast
import builtins
import functools
import re
import sys
from collections.abc import Iterator
from types import ModuleType
from typing import Any

from tessel.script.gating import loader
from tessel.usercode.gating import sources, syntax
from tessel.values import origin
from tessel.values.modules import is_user_module

Function = ast.FunctionDef | ast.Lambda
Imports = tuple[tuple[str, str], ...]

_SCOPES = re.compile(r"(context|printoptions|errstate|set_options|catch_warnings|patch\.dict)$")
_BINDINGS = {ast.FunctionDef, ast.ClassDef, ast.Import, ast.ImportFrom, ast.Assign}
_VALUES = {ast.Lambda, ast.Name, ast.Attribute}


class Text:
    def __init__(self, files: tuple[str, ...], imports: Imports) -> None:
        self.nodes = [node for file in files for node in syntax.walk(sources.tree_of(file))]
        self.functions: dict[str, list[Function]] = {}
        self.imports = dict(imports)
        self._aliases: dict[str, ast.expr] = {}
        for node in self.nodes:
            if type(node) in _BINDINGS:
                self._index(node)
        self._of_word = functools.cache(self._name_of_word)
        calls = [node for node in self.nodes if type(node) is ast.Call]
        called = {node.func for node in calls}
        self.callees = set(map(self.name, called))
        #: What could reach a function as a value.
        self.passed: list[Any] = [n for n in self.nodes if type(n) in _VALUES and n not in called]

    @functools.cached_property
    def _callbacks(self) -> list[ast.AST]:
        return [
            node
            for node in self.passed
            if isinstance(node, ast.Lambda)
            or self.name(node)[1:] in self.functions
            or last(self.name(node)).startswith("set")
        ]

    def _index(self, node: ast.AST) -> None:
        match node:
            case ast.FunctionDef(name):
                self.functions.setdefault(name, []).append(node)
            case ast.ClassDef(name):
                special = (f for f in node.body if isinstance(f, ast.FunctionDef))
                self.functions.setdefault(name, []).extend(f for f in special if f.name[:2] == "__")
            case ast.Import(names):
                for each in names:
                    top = each.name.partition(".")[0]
                    self.imports[each.asname or top] = each.name if each.asname else top
            case ast.ImportFrom(module, names, level):
                for each in names:
                    self.imports[each.asname or each.name] = f"{'.' * level}{module}.{each.name}"
            case ast.Assign([ast.Name(name) | ast.Attribute(attr=name)], value):
                if isinstance(value, ast.Call) and last(ast.unparse(value.func)) == "partial":
                    value = value.args[0] if value.args else value
                if isinstance(value, ast.Lambda):
                    self.functions.setdefault(name, []).append(value)
                elif isinstance(value, ast.Attribute | ast.Name):
                    self._aliases[name] = value

    def name(self, node: ast.AST, steps: int = 3) -> str:
        """Return a dotted name as its library would spell it, or else a word after a dot."""
        if type(node) is ast.Name:
            return self._of_word(node.id, steps)
        match node:
            case ast.Attribute(owner, word) | ast.Call(
                ast.Name("getattr"), [owner, ast.Constant(str(word)), *_]
            ):
                start = self.name(owner, steps)
                return f"{start}.{word}" if self.is_librarys(start) else self._aliased(word, steps)
        return "."

    def _name_of_word(self, word: str, steps: int) -> str:
        if word not in self.imports:
            return self._aliased(word, steps)
        found = self.imports[word]
        return found if self.is_librarys(found) else self._aliased(last(found), steps)

    def _aliased(self, word: str, steps: int) -> str:
        return (
            self.name(self._aliases[word], steps - 1)
            if steps and word in self._aliases
            else f".{word}"
        )

    def called(self, node: ast.AST) -> str:
        return self.name(node.func) if isinstance(node, ast.Call) else ""

    def is_librarys(self, name: str) -> bool:
        module = sys.modules.get(package := name.partition(".")[0])
        return bool(package) and not (module and is_user_module(module))

    def walk(self, roots: list[ast.AST]) -> Iterator[tuple[ast.AST, bool]]:
        """Yield the nodes that may run, helpers' too, and whether a `with` block undoes them."""
        seen, unvisited = set(roots), [(root, False) for root in reversed(roots)]
        while unvisited:
            node, is_scoped = unvisited.pop()
            yield node, is_scoped
            inner: list[Any] = syntax.children(node)
            if type(node) is ast.Name or type(node) is ast.Call:
                name = self.name(node.func if type(node) is ast.Call else node)
                inner += self.functions.get(name[1:], ()) if name[0] == "." else ()
                if type(node) is ast.Call and self._is_a_value(node.func):
                    inner += [*self._callbacks, *self.functions.get("__call__", ())]
            elif type(node) is ast.Attribute:
                inner += filter(_is_property, self.functions.get(node.attr, ()))
            elif type(node) is ast.With:
                is_scoped |= any(_SCOPES.search(self.called(i.context_expr)) for i in node.items)
            if inner:
                unvisited += [(part, is_scoped) for part in reversed(inner) if part not in seen]
                seen.update(inner)

    def _is_a_value(self, callee: ast.expr) -> bool:
        """Say whether the text does not show which function this is."""
        if not isinstance(callee, ast.Name):
            return isinstance(callee, ast.Subscript)
        is_defined = (
            callee.id in self.functions or callee.id in self.imports or callee.id in self._aliases
        )
        return not (is_defined or hasattr(builtins, callee.id))

    def words(self, nodes: list[ast.AST]) -> set[str]:
        """Leave out the names in installed libraries, but for compiled modules at their top."""
        names = {self.name(n) for n in nodes if type(n) is ast.Attribute or type(n) is ast.Call}
        plain = {node.id for node in nodes if type(node) is ast.Name}
        names |= {name for word in plain if (name := self._of_word(word, 3)) != f".{word}"}
        texts = {n.value for n in nodes if type(n) is ast.Constant and type(n.value) is str}
        return texts | {last(name) for name in names if not self._is_installed(name)}

    def spells(self, attribute: str) -> bool:
        found = (node.attr for node in self.nodes if type(node) is ast.Attribute)
        return attribute in found or attribute in map(last, self.imports.values())

    def leads_nowhere(self, node: ast.Name) -> bool:
        """Say whether a name is only a variable's, or an installed module's."""
        if (name := self.name(node)) in sys.modules:
            return self._is_installed(name)
        return name == f".{node.id}" and node.id not in self.functions

    def _is_installed(self, name: str) -> bool:
        module = sys.modules.get(name.partition(".")[0])
        file = getattr(module, "__file__", None) or "<frozen>"
        return module is not None and not sources.is_users(file) and not file.endswith(".so")


def text_with(*files: str) -> Text:
    """A notebook's other cells are not among the texts, so its globals say what they imported."""
    names = [] if origin.has_script else [*vars(sys.modules["__main__"]).items()]
    imports = tuple((name, each.__name__) for name, each in names if type(each) is ModuleType)
    return _text_of(frozenset([*files, *sources.texts, *_files(len(sys.modules))]), imports)


@functools.lru_cache(maxsize=1)
def _files(module_count: int) -> list[str]:
    return [str(module.__file__) for module in loader.users_modules()] if origin.has_script else []


@functools.lru_cache(maxsize=1)
def _text_of(files: frozenset[str], imports: Imports) -> Text:
    with sources.without_collections():
        return Text(tuple(sorted(filter(sources.is_users, files))), imports)


def last(name: str) -> str:
    return name.rpartition(".")[2]


def parameters(function: Function) -> set[str]:
    return {node.arg for node in ast.walk(function.args) if isinstance(node, ast.arg)}


def _is_property(function: Function) -> bool:
    return any("property" in ast.unparse(each) for each in getattr(function, "decorator_list", ()))
