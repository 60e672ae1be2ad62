"""Rewrites the code that tasks run, wherever it takes a path for its text and not for its file.

A task's path leads to a private place. Most text is mapped back afterwards (see `worker.mirror`),
which is too late for text that has been cut, compared, padded, hashed or drawn. Each change is a
call to `tessel.values.spellings`, and does nothing to a value that is not a private path:

    p.split(a), p[1:], p.parts     both(p).split(a), both(p)[1:], both(p).parts
    p == a, f"{p:9}", title(p)     scripts(p) == scripts(a), f"{scripts(p):9}", title(scripts(p))
    table[p], p in table           table[key(p, table)], key(p, table) in table
    dataset.source = p             dataset.source = stored(p, dataset)
"""

import ast
import re
from typing import Any

from tessel.script.path_flow import Holds, Names, by_name, follow, holds, verb, words
from tessel.script.rewrite import root_name, through
from tessel.values.spellings import NAME, PATH_MEMBERS, TEXT_METHODS

_DECLARED = re.compile(r"(Read|Write)(File|Dir)\b")
#: A helper may be in another file than its task, so its parameters' names have to tell.
_NAMED = re.compile(r"path|file|fname|folder|dir$|directory")
_PADDED = re.compile(r"%(\(\w+\))?[-.\d]+[sr]|{[^{}]*:[^{}]*\d}")
#: Functions that take no path but as text.
_OF_TEXT = words("""len hash crc32 adler32 md5 sha1 sha256 sha512 blake2b
    match fullmatch search findall finditer fnmatch
    title suptitle set_title xlabel set_xlabel ylabel set_ylabel text figtext annotate legend
    setncattr setncatts assign_attrs dump dumps""")
_OF_TEXT_BY_KEYWORD = words("savez savez_compressed")
_TEXT_KEYWORDS = words("attrs metadata label title")


def rewrite(tree: ast.Module, *, may_be_compiled: bool) -> None:
    """`may_be_compiled` is whether Numba, which would reject the change, may get a function."""
    functions = [node for node in ast.walk(tree) if isinstance(node, ast.FunctionDef)]
    helpers, seen = by_name(functions), set[object]()
    found: dict[ast.FunctionDef, Names] = {}
    for function in functions:
        given = {
            item.arg: Holds.PATH
            for item in ast.walk(function.args)
            if isinstance(item, ast.arg)
            if (item.annotation and _DECLARED.search(ast.unparse(item.annotation)))
            or (_NAMED.search(item.arg) and not may_be_compiled)
        }
        for node, names in follow(function, given, helpers, seen) if given else ():
            if isinstance(node, ast.FunctionDef):
                found[node] = found.get(node, {}) | names
    for function, names in found.items():
        function.body = [_Rewriter(names).visit(statement) for statement in function.body]


def _call(function: str, node: ast.expr, *more: ast.expr) -> ast.expr:
    return through(function, node, *more, module=NAME)


def _is_text(node: ast.expr, pattern: re.Pattern[str]) -> bool:
    return isinstance(node, ast.Constant) and bool(pattern.search(str(node.value)))


def _is_metadata(node: ast.expr) -> bool:
    return any(getattr(part, "attr", "") == "attrs" for part in ast.walk(node))


class _Rewriter(ast.NodeTransformer):
    """Asks what each node holds before its children are changed."""

    def __init__(self, names: Names) -> None:
        self._names = names

    def _has_path(self, *nodes: ast.AST | None) -> bool:
        return any(holds(node, self._names) for node in nodes)

    def _scripts(self, node: ast.expr) -> Any:
        return _call("scripts", self.visit(node)) if self._has_path(node) else self.visit(node)

    def _key(self, node: ast.expr, table: ast.expr) -> Any:
        """`table` is evaluated twice, so it must be a dotted name."""
        is_key = root_name(table) and self._has_path(node)
        return _call("key", self.visit(node), table) if is_key else self.visit(node)

    def visit_Attribute(self, node: ast.Attribute) -> ast.AST:
        is_use = node.attr in TEXT_METHODS | PATH_MEMBERS and isinstance(node.ctx, ast.Load)
        is_use = is_use and self._has_path(node.value)
        self.generic_visit(node)
        node.value = _call("both", node.value) if is_use else node.value
        return node

    def visit_Subscript(self, node: ast.Subscript) -> ast.AST:
        if not isinstance(node.ctx, ast.Load):
            return self.generic_visit(node)
        if not isinstance(cut := node.slice, ast.Slice):
            node.slice = self._key(cut, node.value)
        elif self._has_path(*ast.walk(cut)) or ast.unparse(cut) == ":-1":
            return node  # The bounds come from the private text, or its pieces are to be joined.
        is_cut = isinstance(cut, ast.Slice) and self._has_path(node.value)
        node.value = _call("both", self.visit(node.value)) if is_cut else self.visit(node.value)
        return node

    def visit_Compare(self, node: ast.Compare) -> ast.AST:
        parts = [node.left, *node.comparators]
        if isinstance(node.ops[0], ast.Is | ast.IsNot) or not self._has_path(*parts):
            return self.generic_visit(node)
        is_lookup = isinstance(node.ops[0], ast.In | ast.NotIn) and root_name(parts[1])
        if is_lookup and not self._has_path(parts[1]):
            node.left = self._key(node.left, parts[1])
            return node
        node.left, *node.comparators = (_call("scripts", self.visit(part)) for part in parts)
        return node

    def visit_FormattedValue(self, node: ast.FormattedValue) -> ast.AST:
        node.value = self._scripts(node.value) if node.format_spec else self.visit(node.value)
        return node

    def visit_BinOp(self, node: ast.BinOp) -> ast.AST:
        if not (isinstance(node.op, ast.Mod) and _is_text(node.left, _PADDED)):
            return self.generic_visit(node)
        node.right = self._scripts(node.right)
        return node

    def visit_Assign(self, node: ast.Assign) -> ast.AST:
        is_stored = self._has_path(node.value)
        self.generic_visit(node)
        if is_stored and _is_metadata(target := node.targets[0]):
            node.value = _call("scripts", node.value)
        elif is_stored and isinstance(target, ast.Attribute) and root_name(target):
            node.value = _call("stored", node.value, target.value)
        return node

    def visit_Call(self, node: ast.Call) -> ast.AST:
        name, owner = verb(node.func), getattr(node.func, "value", node.func)
        takes_text = name in _OF_TEXT or _is_metadata(node.func) or _is_text(owner, _PADDED)
        node.func = self.visit(node.func)
        for index, argument in enumerate(node.args):
            if name == "get" and not index:
                node.args[0] = self._key(argument, owner)
            elif takes_text and not isinstance(argument, ast.Starred):
                is_target = name == "dump" and index  # `joblib.dump` takes a file's path second.
                node.args[index] = self.visit(argument) if is_target else self._scripts(argument)
            else:
                node.args[index] = self.visit(argument)
        for keyword in node.keywords:
            is_text = takes_text or name in _OF_TEXT_BY_KEYWORD or keyword.arg in _TEXT_KEYWORDS
            is_text = is_text and keyword.arg not in ("file", "filename")
            keyword.value = self._scripts(keyword.value) if is_text else self.visit(keyword.value)
        return node
