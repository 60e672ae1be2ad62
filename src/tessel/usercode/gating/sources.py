"""The text of the user's code, as it was when it was loaded, and what can be told from it."""

import ast
import contextlib
import functools
import gc
import linecache
import re
import sys
import warnings
from collections.abc import Callable, Iterator
from types import CodeType
from typing import Any, TypeVar

import xxhash

from tessel.usercode.gating.syntax import children, statements, walk
from tessel.values import hooks
from tessel.values.modules import is_user_file

#: By file name. Notebook cells, and files that the gate never loaded, come from `linecache`.
texts: dict[str, str] = {}
_SCOPES = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda, ast.ClassDef)
_DEEPEST_TREE = 4000
#: By id, code whose file has been loaded again with another text.
outdated: dict[int, CodeType] = {}
_IS = re.compile(r"\bis\b(?! (not )?None)")
_caches: list[Any] = []
T = TypeVar("T")


def of_text(work_out: Callable[..., T], limit: int | None = None) -> Callable[..., T]:
    """Remember a function's results until some file's text changes."""
    _caches.append(cached := functools.lru_cache(maxsize=limit)(work_out))
    return cached


def of_recent_text(work_out: Callable[..., T]) -> Callable[..., T]:
    return of_text(work_out, 64)


def set_text(file: str, text: str) -> None:
    if texts.setdefault(file, text) != text:
        texts[file] = text
        linecache.cache.pop(file, None)
        for cached in _caches:
            cached.cache_clear()
    if _IS.search(text) and _tests_identity(tree_of(file)):
        hooks.marks_calls = True


def _tests_identity(tree: ast.Module) -> bool:
    def is_value(node: ast.expr) -> bool:
        match node:
            case ast.Constant() | ast.Call(ast.Name("type")):
                return False
        return True

    return any(
        isinstance(node, ast.Compare)
        and isinstance(node.ops[0], ast.Is | ast.IsNot)
        and all(map(is_value, [node.left, *node.comparators]))
        for node in ast.walk(tree)
    )


def text_of(file: str) -> str:
    return texts.get(file) or "".join(linecache.getlines(file))


def edition(file: str) -> str:
    """Return a digest of this file, and of all the user's code that has been loaded."""
    whole = "\0".join(sorted({text_of(file), *texts.values()}))
    return xxhash.xxh3_64_hexdigest(whole.encode(errors="surrogatepass"))


def is_users(file: str) -> bool:
    return not file.startswith("<frozen") and (file.startswith("<") or is_user_file(file))


@of_recent_text
def tree_of(file: str) -> ast.Module:
    """Return a file's syntax tree, which must not be changed. It is empty if there is no text."""
    try:
        with _unwarned(), without_collections():
            return ast.parse(text_of(file), file)
    except SyntaxError:  # The file has been edited since.
        return ast.Module([], [])


@contextlib.contextmanager
def _unwarned() -> Iterator[None]:
    """After `catch_warnings`, Python would show the script's earlier warnings again."""
    filters: Any = warnings.filters
    filters.insert(0, own := ("ignore", None, Warning, None, 0))
    try:
        yield
    finally:
        filters[:] = [each for each in filters if each is not own]


@contextlib.contextmanager
def without_collections() -> Iterator[None]:
    """Syntax trees have many nodes and no cycles, so the collector would search them in vain."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


@contextlib.contextmanager
def room_for_deep_trees() -> Iterator[None]:
    """Python 3.11 compiles a tree only to a third of the depth to which it compiles text."""
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(max(limit, _DEEPEST_TREE))
    try:
        yield
    finally:
        sys.setrecursionlimit(limit)


def first_line(statement: ast.stmt) -> int:
    return min(node.lineno for node in (statement, *getattr(statement, "decorator_list", ())))


def nested_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from nested_code(constant)


@of_recent_text
def names_in_functions(file: str) -> set[str]:
    """Return the names that a file's functions read, and do not bind themselves."""
    names: set[str] = set()
    for function in walk(tree_of(file)):
        if isinstance(function, ast.FunctionDef | ast.Lambda):
            nodes = walk(function)
            own = {node.arg for node in nodes if isinstance(node, ast.arg)}
            used = [node for node in nodes if isinstance(node, ast.Name)]
            own |= {node.id for node in used if isinstance(node.ctx, ast.Store)}
            names |= {node.id for node in used} - own
    return names


@of_text
def imports_at_load(file: str) -> list[str]:
    """Return the names that may be modules in the imports outside a file's functions.

    `import a.b` counts anywhere, since `a` can then reach a task in a closure or an argument.
    """
    imports = (node for node in statements(tree_of(file)) if isinstance(node, ast.Import))
    names = [a.name for node in imports for a in node.names if "." in a.name and not a.asname]
    for node in _own_nodes(tree_of(file)):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
            names += [node.module, *(f"{node.module}.{alias.name}" for alias in node.names)]
    return names


def returned_parameter(code: CodeType, *, in_place: bool) -> str | None:
    """Return the name of the parameter that a function is sure to return, if it returns at all.

    `in_place` is whether operators such as `+=` keep the argument, as they do an array.
    """
    function = definition_of(code)
    if function is None or not isinstance(last := function.body[-1], ast.Return):
        return None
    name = getattr(last.value, "id", None)
    if name not in code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]:
        return None
    updated = [node.target for node in walk(function) if isinstance(node, ast.AugAssign)]
    for node in walk(function):
        if in_place and node in updated:
            continue
        match node:
            case ast.Name(id=other, ctx=ast.Store() | ast.Del()) if other == name:
                return None
            case ast.alias() | ast.ExceptHandler() | ast.pattern() | ast.FunctionDef() if name in (
                getattr(node, "name", None),
                getattr(node, "asname", None),
                getattr(node, "rest", None),
            ):
                return None
    returns = [node for node in _own_nodes(function) if isinstance(node, ast.Return)]
    return name if all(getattr(node.value, "id", None) == name for node in returns) else None


@of_text
def variables_set_in_functions(file: str) -> list[str]:
    """Return the names of the environment variables that a file's functions may set."""
    names: list[Any] = []
    for function in definitions(file).values() if "environ" in text_of(file) else ():
        for node in walk(function):
            match node:
                case ast.Subscript(owner, ast.Constant(name), ast.Store() | ast.Del()):
                    names += [name] * ast.unparse(owner).endswith("environ")
                case ast.Call(ast.Attribute(owner, "update" | "setdefault" | "pop"), _, keywords):
                    given: list[Any] = [getattr(part, "value", None) for part in ast.walk(node)]
                    given += [keyword.arg for keyword in keywords]
                    names += given * ast.unparse(owner).endswith("environ")
    return [name for name in names if type(name) is str]


@of_text
def moves_in_functions(file: str) -> bool:
    """Say whether a file's functions may change the working directory."""
    functions = definitions(file).values() if "chdir" in text_of(file) else ()
    return any("chdir(" in ast.unparse(function) for function in functions)


def definition_of(code: CodeType) -> ast.FunctionDef | None:
    if id(code) in outdated:
        return None
    return definitions(code.co_filename).get((code.co_name, code.co_firstlineno))


@of_recent_text
def definitions(file: str) -> dict[tuple[str, int], ast.FunctionDef]:
    if not is_users(file):
        return {}
    functions = (node for node in statements(tree_of(file)) if isinstance(node, ast.FunctionDef))
    return {(function.name, first_line(function)): function for function in functions}


def _own_nodes(parent: ast.AST) -> Iterator[ast.AST]:
    unvisited = children(parent)[::-1]
    while unvisited:
        yield (node := unvisited.pop())
        if not isinstance(node, _SCOPES):
            unvisited += children(node)[::-1]
