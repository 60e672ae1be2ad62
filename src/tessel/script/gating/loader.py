"""Loads the user's code with the gate in it, and finds the original for those that need it.

Workers and Numba get functions as they were written. The original of a rewritten function is found
by compiling its file again, and taking the code with the same name and place. For workers it has
one change of its own: see `path_text`.
"""

import __future__

import ast
import functools
import gc
import importlib.machinery
import importlib.util
import sys
import types
import warnings
from collections.abc import Sequence
from types import CodeType, FrameType
from typing import Any

from tessel.script import setters
from tessel.script.gating import path_text, sources
from tessel.script.gating.path_flow import asks_times, verb
from tessel.script.gating.rewrite import NAME, Rewriter, imported_names
from tessel.values import hooks, settings, variables, workdir
from tessel.values.modules import is_user_module

Places = dict[tuple[str, int], list[CodeType]]  #: By qualified name and first line.

FUTURE_FLAGS = __future__.annotations.compiler_flag
_ungated: set[CodeType] = set()  # Code that was already loaded when the gate came.
_originals_of_text: dict[CodeType, CodeType] = {}
#: Whether Tessel runs a script here, and is not a guest in another program.
has_script = False


def compile_gated(
    tree: ast.Module, file: str, flags: int = 0, whole: ast.Module | None = None
) -> CodeType:
    """`whole` is the module, if `tree` is only the end of it."""
    Rewriter(imported_names(whole or tree)).visit(tree)
    code: CodeType = compile(tree, file, "exec", flags & FUTURE_FLAGS, dont_inherit=True)
    return code


def compile_text(text: str | bytes, file: str, mode: str, flags: int) -> CodeType:
    """Gate code that may have no file, from which its original could be made later."""
    flags &= FUTURE_FLAGS
    tree: Any = ast.parse(text, file, mode)
    with warnings.catch_warnings(action="ignore"):
        originals = _by_place(compile(tree, file, mode, flags, dont_inherit=True))
    may_catch = any(isinstance(n, ast.Try | ast.TryStar | ast.With) for n in ast.walk(tree))
    Rewriter(imported_names(tree)).visit(tree)
    gated: CodeType = compile(tree, file, mode, flags, dont_inherit=True)
    _, *inner = parts = list(sources.nested_code(gated))
    _originals_of_text.update((code, _closest(code, originals)) for code in inner)
    if may_catch:  # Without the text, a call cannot tell whether it is inside the `try`.
        _ungated.update(parts)
    return gated


def parse(file: str, data: bytes) -> ast.Module:
    tree = ast.parse(data, file)
    sources.texts[file] = importlib.util.decode_source(data)
    return tree


def add_gate(namespace: dict[str, Any]) -> None:
    from tessel.script.gating import gate

    namespace[NAME] = gate


class _Loader(importlib.machinery.SourceFileLoader):
    def get_code(self, fullname: str) -> CodeType:
        # Rewritten code never goes into `__pycache__`, where other programs would find it.
        return compile_gated(parse(self.path, self.get_data(self.path)), self.path)

    def exec_module(self, module: types.ModuleType) -> None:
        add_gate(vars(module))
        super().exec_module(module)


class _Finder:
    def find_spec(
        self, name: str, path: Sequence[str] | None, target: types.ModuleType | None = None
    ) -> importlib.machinery.ModuleSpec | None:
        spec = importlib.machinery.PathFinder.find_spec(name, path, target)
        is_source = spec and type(spec.loader) is importlib.machinery.SourceFileLoader
        if spec and is_source and spec.origin and sources.is_users(spec.origin):
            spec.loader = _Loader(name, spec.origin)
        return spec


def gate_imports() -> None:
    finders: list[Any] = sys.meta_path
    finders.insert(finders.index(importlib.machinery.PathFinder), _Finder())
    importlib.machinery.SourceFileLoader.create_module = _gate_loader  # type: ignore[method-assign,assignment]


def _gate_loader(loader: Any, spec: importlib.machinery.ModuleSpec) -> types.ModuleType | None:
    """A module that is loaded from its path, as by `spec_from_file_location`, meets no finder."""
    is_plain = type(loader) is importlib.machinery.SourceFileLoader
    if not is_plain or not sources.is_users(str(loader.path)):
        return None
    loader.__class__, module = _Loader, types.ModuleType(spec.name)
    add_gate(vars(module))
    return module


def users_modules() -> list[types.ModuleType]:
    return [
        module
        for module in list(sys.modules.values())
        if type(module) is types.ModuleType
        and (file := vars(module).get("__file__"))
        and (file.endswith(".py") or module.__name__ == "__main__")
        and sources.is_users(file)
    ]


@functools.lru_cache(maxsize=1)
def _survey(module_count: int) -> tuple[list[str], list[str]]:
    files = [str(module.__file__) for module in users_modules()] if has_script else []
    names = {name for file in files for name in sources.imports_at_load(file)}
    loaded = [(name, sys.modules.get(name)) for name in sorted(names)]
    libraries = [n for n, m in loaded if type(m) is types.ModuleType and not is_user_module(m)]
    watched = {name for file in files for name in sources.variables_set_in_functions(file)}
    if any(map(sources.moves_in_functions, files)):
        watched.add(workdir.NAME)
    if any(map(setters.is_any_in, files)):
        watched.add(settings.WATCHED)
    if any(map(asks_times, files)):
        watched.add(variables.TIMES)
    return libraries, sorted(watched)


def globals_of_functions() -> list[Any]:
    """Return the values of the globals that the user's functions name."""
    return [
        vars(module).get(name)
        for module in users_modules()
        for name in sources.names_in_functions(str(module.__file__))
    ]


def is_gated(module: types.ModuleType) -> bool:
    return isinstance(getattr(module.__spec__, "loader", None), _Loader)


def gate_loaded_functions() -> None:
    """Give rewritten code to the functions of the user's modules that were loaded without it."""
    replacements: dict[tuple[int, CodeType], CodeType] = {}
    for module in users_modules():
        if not is_gated(module):
            add_gate(vars(module))
            for original, gated in _pairs(str(module.__file__)):
                replacements[id(vars(module)), original] = gated
    if replacements:
        modules = {module for module, _ in replacements}
        for item in gc.get_objects():
            if type(item) is types.FunctionType and id(item.__globals__) in modules:
                item.__code__ = replacements.get(
                    (id(item.__globals__), item.__code__), item.__code__
                )


@functools.cache
def _pairs(file: str) -> list[tuple[CodeType, CodeType]]:
    text = sources.texts.setdefault(file, sources.text_of(file))
    compiled = _compiled_by_numba(sources.tree_of(file)) if "numba" in text else set()
    if not sources.tree_of(file).body:
        return []
    with warnings.catch_warnings(action="ignore"):
        top = compile_gated(ast.parse(text, file), file)
    pairs = [(original_code(code), code) for code in sources.nested_code(top)]
    _ungated.update(original for original, gated in pairs if original is not gated)
    return [pair for pair in pairs if compiled.isdisjoint(pair[0].co_qualname.split("."))]


def _compiled_by_numba(tree: ast.Module) -> set[str]:
    """Return the names that may have been handed to Numba: decorated ones, and arguments."""
    names = set()
    for node in ast.walk(tree):
        if getattr(node, "decorator_list", None):
            names.add(node.name)  # type: ignore[attr-defined]
        elif isinstance(node, ast.Call):
            names.update(filter(None, map(verb, node.args)))
    return names


def note_running_cell() -> None:
    frame: FrameType | None = sys._getframe()
    while frame is not None:
        if frame.f_globals.get("__name__") == "__main__":
            _ungated.update(sources.nested_code(frame.f_code))
        frame = frame.f_back


def is_ungated(frame: FrameType) -> bool:
    code = frame.f_code
    is_plain_text = code.co_filename == "<string>" and NAME not in code.co_names
    lacks_gate = is_plain_text or NAME not in frame.f_globals or code in _ungated
    return lacks_gate and sources.is_users(code.co_filename)


def original_code(code: CodeType, *, for_tasks: bool = False) -> CodeType:
    if not any(NAME in inner.co_names for inner in sources.nested_code(code)):
        return code
    if code in _originals_of_text:
        return _originals_of_text[code]
    return _closest(code, _originals(code.co_filename, code.co_flags & FUTURE_FLAGS, for_tasks))


def _closest(code: CodeType, originals: Places) -> CodeType:
    candidates = originals.get((code.co_qualname, code.co_firstlineno), [code])
    places = set(code.co_positions())  # These tell apart two lambdas on one line.
    return max(candidates, key=lambda other: len(places.intersection(other.co_positions())))


@functools.cache
def _originals(file: str, flags: int, for_tasks: bool) -> Places:
    flags |= ast.PyCF_ALLOW_TOP_LEVEL_AWAIT
    with warnings.catch_warnings(action="ignore"):
        tree = sources.tree_of(file)
        if for_tasks and tree.body:
            files = [each for each in {file, *sources.texts} if "numba" in sources.text_of(each)]
            compiled = [_compiled_by_numba(sources.tree_of(each)) for each in files]
            tree = ast.parse(sources.text_of(file), file)
            path_text.rewrite(tree, set().union(*compiled))
        return _by_place(compile(tree, file, "exec", flags, dont_inherit=True))


def _by_place(top: CodeType) -> Places:
    found: Places = {}
    for code in sources.nested_code(top):
        found.setdefault((code.co_qualname, code.co_firstlineno), []).append(code)
    return found


def restore(item: Any) -> Any:
    """Give a function, or a class's methods, their original code for good."""
    if isinstance(item, types.FunctionType):
        item.__code__ = original_code(item.__code__)
    elif isinstance(item, type):
        for member in vars(item).values():
            for part in "fget", "fset", "__func__":
                restore(getattr(member, part, None))
            if isinstance(member, types.FunctionType):
                restore(member)
    return item


hooks.original_code = functools.partial(original_code, for_tasks=True)
hooks.survey = lambda: _survey(len(sys.modules))
