"""Rewrites the code that tasks run, wherever it takes a path for its text and not for its file.

A task's path leads to a private place. Most text is mapped back afterwards (see `worker.mirror`),
which is too late for text that has been cut, compared, padded, hashed or drawn. Each change is a
call to `tessel.values.spellings`, and does nothing to a value that is not a private path:

    p.split(a), p[1:], p.parts     both(p).split(a), both(p)[1:], both(p).parts
    p == a, title(p)               scripts(p) == scripts(a), taking_text(title)(p)
    f"{p:9}", "%9s" % p            f"{field(p, '9')}", percent("%9s", p)
    table[p], p in table           table[key(p, table)], is_in(p, table)
    dataset.source = p             dataset.source = stored(p, dataset)
    folder / p, f"new_{p}"         joined(folder / p), joined(f"new_{p}")

A name made from that of a `ReadFile` may be one of a file beside it, which is then read in place:

    open(p + ".json")              open(beside(p + ".json"))
"""

import ast
import itertools
import re
from collections.abc import Collection
from typing import Any

from tessel.script.gating.path_flow import (
    LISTING,
    Helpers,
    Holds,
    Names,
    by_name,
    follow,
    holds,
    only_looks,
    verb,
)
from tessel.script.gating.rewrite import root_name, through
from tessel.values.spellings import NAME, PATH_MEMBERS, TEXT_FUNCTIONS, TEXT_KEYWORDS, TEXT_METHODS

_DECLARED = re.compile(r"(Read|Write)(File|Dir)\b")
#: A helper may be in another file than its task, so its parameters' names have to tell.
_NAMED = re.compile(r"(^|_|^in|^out)((file|dir)_?(name|path)?|path|fname|folder|directory)s?$")
_LETTER_TESTS = ("isdigit", "isnumeric", "isdecimal", "isalpha", "isalnum")
_PADDED = re.compile(r"%(\(\w+\))?[-.\d]+[sr]|{[^{}]*:[^{}]*\d}")


def rewrite(tree: ast.Module, compiled: Collection[str]) -> None:
    """`compiled` names the functions that Numba, which would reject the change, may be given."""
    functions = [node for node in ast.walk(tree) if isinstance(node, ast.FunctionDef)]
    plain = [function for function in functions if function.name not in compiled]
    paths: dict[ast.FunctionDef, Names] = {}
    inputs: dict[ast.FunctionDef, Names] = {}
    for function in functions:
        parameters = [item for item in ast.walk(function.args) if isinstance(item, ast.arg)]
        modes = {item.arg: ast.unparse(item.annotation) for item in parameters if item.annotation}
        names = [name for name, mode in modes.items() if _DECLARED.search(mode)]
        inputs[function] = {name: Holds.PATH for name in names if "ReadFile" in modes[name]}
        if function.name not in compiled:
            names += [item.arg for item in parameters if _NAMED.search(item.arg)]
        kept = (node for node in ast.walk(function) if isinstance(node, ast.Attribute))
        named = (node.attr for node in kept if root_name(node) == "self")
        names += [f"self.{name}" for name in named if _NAMED.search(name)]
        paths[function] = dict.fromkeys(names, Holds.PATH)
    found_inputs = _reached(inputs, by_name(plain))
    for function, held in _reached(paths, by_name(plain)).items():
        rewriter = _Rewriter(held, found_inputs.get(function, {}), compiled)
        function.body = list(map(rewriter.visit, function.body))
    ast.fix_missing_locations(tree)


def _reached(given: dict[ast.FunctionDef, Names], helpers: Helpers) -> dict[ast.FunctionDef, Names]:
    """Return, for each function that some paths reach, the variables that may hold them."""
    found: dict[ast.FunctionDef, Names] = {}
    seen = set[object]()
    for function, parameters in given.items():
        for node, names in follow(function, parameters, helpers, seen) if parameters else ():
            if isinstance(node, ast.FunctionDef):
                found[node] = found.get(node, {}) | names
    return found


def _call(function: str, node: ast.expr, *more: ast.expr) -> ast.expr:
    return through(function, node, *more, module=NAME)


def _is_padding(node: ast.expr) -> bool:
    return isinstance(node, ast.Constant) and bool(_PADDED.search(str(node.value)))


def _tests_letters(node: ast.expr) -> bool:
    return any(getattr(part, "attr", "") in _LETTER_TESTS for part in ast.walk(node))


def _is_metadata(node: ast.expr) -> bool:
    return any(getattr(part, "attr", "") == "attrs" for part in ast.walk(node))


def _pieces(node: ast.AST) -> list[ast.expr]:
    """Return what an expression may be putting together into one path."""
    match node:
        case ast.BinOp(left, ast.Add() | ast.Div(), right):
            return [left, right]
        case ast.JoinedStr(pieces) | ast.Call(
            ast.Attribute(ast.Attribute(attr="path"), "join"), pieces
        ):
            return pieces
        case ast.Call(function, pieces) if verb(function) == "Path":
            return pieces
        case ast.Call(ast.Attribute(folder, "joinpath"), pieces):
            return [folder, *pieces]
    return []


def _ends_word(node: ast.expr) -> bool:
    if isinstance(node, ast.BinOp) and isinstance(node.op, ast.Add):
        return _ends_word(node.right)
    return isinstance(node, ast.Constant) and not re.search(r"[\w/.-]\Z", str(node.value))


class _Rewriter(ast.NodeTransformer):
    """Asks what each node holds before its children are changed."""

    def __init__(self, names: Names, inputs: Names, compiled: Collection[str]) -> None:
        self._names, self._inputs, self._compiled = names, inputs, compiled

    def visit(self, node: ast.AST) -> Any:
        pairs = itertools.pairwise(_pieces(node))
        is_joined = any(self._has_path(piece) and not _ends_word(before) for before, piece in pairs)
        visited = super().visit(node)
        return _call("joined", visited) if is_joined else visited

    def visit_FunctionDef(self, node: ast.FunctionDef) -> ast.AST:
        return node if node.name in self._compiled else self.generic_visit(node)

    def _has_path(self, *nodes: ast.AST | None) -> bool:
        return any(holds(node, self._names) for node in nodes)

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
            self.generic_visit(cut)
            return node  # The bounds come from the private text, or its pieces are to be joined.
        is_cut = isinstance(cut, ast.Slice) and self._has_path(node.value)
        node.value = _call("both", self.visit(node.value)) if is_cut else self.visit(node.value)
        return node

    def visit_Compare(self, node: ast.Compare) -> ast.AST:
        parts = [node.left, *node.comparators]
        if isinstance(node.ops[0], ast.Is | ast.IsNot) or not self._has_path(*parts):
            return self.generic_visit(node)
        if isinstance(node.ops[0], ast.In | ast.NotIn) and len(parts) == 2:
            found = _call("is_in", *map(self.visit, parts))
            return found if isinstance(node.ops[0], ast.In) else ast.UnaryOp(ast.Not(), found)
        node.left, *node.comparators = (_call("scripts", self.visit(part)) for part in parts)
        return node

    def visit_FormattedValue(self, node: ast.FormattedValue) -> ast.AST:
        is_padded = self._has_path(node.value)
        node.value = self.visit(node.value)
        if node.format_spec:
            self.generic_visit(node.format_spec)
        if is_padded and node.format_spec:
            conversion = ast.Constant(node.conversion)
            node.value = _call("field", node.value, node.format_spec, conversion)
            node.format_spec, node.conversion = None, -1
        return node

    def visit_comprehension(self, node: ast.comprehension) -> ast.AST:
        is_sifted = any(map(_tests_letters, node.ifs)) and self._has_path(node.iter)
        self.generic_visit(node)
        node.iter = _call("letters", node.iter) if is_sifted else node.iter
        return node

    def visit_BinOp(self, node: ast.BinOp) -> ast.AST:
        is_padded = isinstance(node.op, ast.Mod) and _is_padding(node.left)
        is_padded = is_padded and self._has_path(node.right)
        self.generic_visit(node)
        return _call("percent", node.left, node.right) if is_padded else node

    def visit_Assign(self, node: ast.Assign) -> ast.AST:
        is_stored = self._has_path(node.value)
        self.generic_visit(node)
        if is_stored and _is_metadata(target := node.targets[0]):
            node.value = _call("scripts", node.value)
        elif is_stored and isinstance(target, ast.Attribute) and root_name(target):
            node.value = _call("stored", node.value, target.value)
        return node

    def visit_Call(self, node: ast.Call) -> ast.AST:
        def is_derived(part: ast.AST | None) -> bool:
            return holds(part, self._inputs) is Holds.TEXT and only_looks(node, self._inputs)

        lists = ast.Constant(verb(node.func) in LISTING)
        method = node.func if isinstance(node.func, ast.Attribute) else None
        of_owner = method and is_derived(method.value)
        of_argument = node.args and is_derived(node.args[0])
        self._rewrite_call(node)
        if method and of_owner:
            method.value = _call("beside", method.value, lists)
        elif of_argument and not isinstance(node.args[0], ast.Starred):
            node.args[0] = _call("beside", node.args[0], lists)
        return node

    def _rewrite_call(self, node: ast.Call) -> ast.AST:
        name, owner = verb(node.func), getattr(node.func, "value", node.func)
        keywords = {keyword.arg for keyword in node.keywords}
        if not self._has_path(*node.args, *(keyword.value for keyword in node.keywords)):
            return self.generic_visit(node)
        is_lookup = name == "get" and node.args and not isinstance(node.args[0], ast.Starred)
        key = self._key(node.args.pop(0), owner) if is_lookup else None
        self.generic_visit(node)
        if key is not None:
            node.args.insert(0, key)
        elif name == "filter" and len(node.args) == 2 and _tests_letters(node.args[0]):
            node.args[1] = _call("letters", node.args[1])
        elif _is_padding(owner):
            node.func = _call("padding", node.func)
        elif _is_metadata(node.func):
            node.func = _call("all_text", node.func)
        elif name in TEXT_FUNCTIONS or keywords & TEXT_KEYWORDS:
            node.func = _call("taking_text", node.func)
        return node
