"""Loads the user's code with the gate in it."""

import ast
import dis
import functools
import gc
import importlib.machinery
import importlib.util
import os
import runpy
import sys
import types
import warnings
from collections.abc import Collection, Sequence
from types import CodeType, FrameType
from typing import Any

from tessel.ambient import workdir
from tessel.objects.renaming.pointers import watch_dicts
from tessel.paths.hooks import unwatched
from tessel.script.ambient.installed import hooks as library_hooks
from tessel.script.gating import code_cache, empties, library_calls, notices, originals
from tessel.script.gating.rewrite import rewrite
from tessel.system import own_threads
from tessel.usercode.gating import _hooks, entries, looks, skips, sources, turns
from tessel.usercode.gating.syntax import NAME, hook_name, imported_names
from tessel.values import after_import, hooks, identity, origin
from tessel.values.modules import is_user_module

_ungated: set[CodeType] = set()  # Code that was already loaded when the gate came.


def put_hooks(tree: ast.AST, imported: Collection[str], module: ast.Module | None = None) -> None:
    """Rewrite a tree in place. Its compiled code then needs `bind`."""
    looping, skipping = turns.choose(tree), skips.choose(tree)
    places = library_calls.Places(tree, imported, is_whole=module is not None)
    empties.add_hooks(tree, imported)
    notices.add_notices(tree, imported)
    looks.add_looks(tree, imported)
    places.hook_operands()
    rewrite(tree, imported, module)
    places.hook_calls()
    entries.add_hooks(tree)
    if looping:
        turns.add_hooks(tree, looping)
    if skipping:
        skips.add_hooks(tree, skipping)


def bind(code: CodeType) -> CodeType:
    """Return the code with each placeholder replaced by its hook."""
    return identity.watch(code.replace(co_consts=tuple(map(_bound, code.co_consts))))


def _bound(constant: object) -> object:
    if isinstance(constant, CodeType):
        return bind(constant)
    name = hook_name(constant)
    if name is None:
        return constant
    if name.startswith(turns.PREFIX):
        return turns.Loop(name)
    homes = _hooks, notices, looks, empties, entries, turns, skips, library_hooks
    return next(vars(home)[name] for home in homes if name in vars(home))


def compile_gated(
    tree: Any, file: str, flags: int = 0, whole: ast.Module | None = None, mode: str = "exec"
) -> CodeType:
    """`whole` is the module, if `tree` is all or the end of one."""
    return bind(_compile_unbound(tree, file, flags, whole, mode))


def _compile_unbound(
    tree: Any, file: str, flags: int = 0, whole: ast.Module | None = None, mode: str = "exec"
) -> CodeType:
    with sources.without_collections():
        put_hooks(tree, imported_names(whole or tree), whole)
    with sources.room_for_deep_trees():
        code: CodeType = compile(
            tree, file, mode, flags & originals.FUTURE_FLAGS, dont_inherit=True
        )
    return code


def _compile_module(file: str, text: str, source: str | bytes) -> CodeType:
    def make() -> CodeType:
        with sources.without_collections():
            tree = ast.parse(source, file)
            return _compile_unbound(tree, file, whole=tree)

    form = "gated" + " ahead" * turns.IS_ON + " skips" * bool(skips.listener)
    return bind(code_cache.cached(file, text, form, make))


def compile_text(text: str | bytes, file: str, mode: str, flags: int) -> CodeType:
    """Gate code that may have no file, from which its original could be made later."""
    tree: Any = ast.parse(text, file, mode)
    with warnings.catch_warnings(action="ignore"):
        plain = compile(tree, file, mode, flags & originals.FUTURE_FLAGS, dont_inherit=True)
    gated = compile_gated(tree, file, flags, mode=mode)
    originals.remember(gated, plain)
    return gated


def add_gate(namespace: dict[str, Any]) -> None:
    namespace[NAME] = None


def parse(file: str, data: bytes) -> ast.Module:
    tree = ast.parse(data, file)
    _note_text(file, importlib.util.decode_source(data))
    return tree


def _note_text(file: str, text: str) -> None:
    if sources.texts.get(file, text) != text:
        originals.keep_before_reload(file)
    sources.set_text(file, text)


class Loader(importlib.machinery.SourceFileLoader):
    def get_code(self, fullname: str) -> CodeType:
        data = self.get_data(self.path)
        try:
            text = importlib.util.decode_source(data)
        except UnicodeDecodeError:
            ast.parse(data, self.path)  # It says on which line.
            raise
        code = _compile_module(self.path, text, data)
        _note_text(self.path, text)
        originals.loaded[self.path] = code
        return code

    def create_module(self, spec: importlib.machinery.ModuleSpec) -> types.ModuleType:
        module = types.ModuleType(spec.name)
        add_gate(vars(module))
        return module


class _Finder:
    def find_spec(
        self, name: str, path: Sequence[str] | None, target: types.ModuleType | None = None
    ) -> importlib.machinery.ModuleSpec | None:
        spec = importlib.machinery.PathFinder.find_spec(name, path, target)
        is_source = spec and type(spec.loader) is importlib.machinery.SourceFileLoader
        with unwatched:
            if spec and is_source and spec.origin and sources.is_users(spec.origin):
                spec.loader = Loader(name, spec.origin)
        return spec


def gate_imports() -> None:
    finders: list[Any] = sys.meta_path
    finders.insert(finders.index(importlib.machinery.PathFinder), _Finder())
    importlib.machinery.SourceFileLoader.create_module = _gate_loader  # type: ignore[method-assign,assignment]
    watch_dicts()
    own_threads.hide()
    after_import.once("numpy", _begin_census)
    after_import.once(after_import.END_OF_PANDAS, _watch_columns)
    vars(runpy)["compile"] = _compile_for_runpy


def _compile_for_runpy(data: bytes, file: str, mode: str) -> CodeType:
    """`run_path` asks no loader."""
    if sources.is_users(file := os.fsdecode(file)):
        return compile_text(data, file, mode, 0)
    code: CodeType = compile(data, file, mode, dont_inherit=True)
    return code


def _begin_census(_: object) -> None:
    """Any of Tessel's modules may be importing NumPy just now, so this can rely on few others."""
    from tessel.objects.renaming.census import census

    census()


def _watch_columns(_: object) -> None:
    from tessel.objects.sharing import raw_arrays  # Not earlier: it imports NumPy.

    raw_arrays.wrap(sys.modules["pandas"])


def _gate_loader(loader: Any, spec: importlib.machinery.ModuleSpec) -> types.ModuleType | None:
    """A module that is loaded from its path, as by `spec_from_file_location`, meets no finder."""
    is_plain = type(loader) is importlib.machinery.SourceFileLoader
    if not is_plain or not sources.is_users(str(loader.path)):
        return None
    loader.__class__ = Loader
    return Loader.create_module(loader, spec)


def users_modules() -> list[types.ModuleType]:
    with unwatched:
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
    files = [str(module.__file__) for module in users_modules()] if origin.has_script else []
    names = {name for file in files for name in sources.imports_at_load(file)}
    loaded = [(name, sys.modules.get(name)) for name in sorted(names)]
    libraries = [n for n, m in loaded if type(m) is types.ModuleType and not is_user_module(m)]
    watched = {name for file in files for name in sources.variables_set_in_functions(file)}
    if any(map(sources.moves_in_functions, files)):
        watched.add(workdir.NAME)
    return libraries, sorted(watched)


def globals_of_functions() -> list[Any]:
    """Return the values of the globals that the user's functions name."""
    return [
        vars(module).get(name)
        for module in users_modules()
        for name in sources.names_in_functions(str(module.__file__))
    ]


def is_gated(module: types.ModuleType) -> bool:
    return isinstance(getattr(module.__spec__, "loader", None), Loader)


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
    compiled = originals.compiled_by_numba(sources.tree_of(file)) if "numba" in text else set()
    if not sources.tree_of(file).body:
        return []
    with warnings.catch_warnings(action="ignore"):
        top = _compile_module(file, text, text)
    pairs = [(originals.original_code(code), code) for code in sources.nested_code(top)]
    _ungated.update(original for original, gated in pairs if original is not gated)
    return [pair for pair in pairs if compiled.isdisjoint(pair[0].co_qualname.split("."))]


def note_running_cell() -> None:
    frame: FrameType | None = sys._getframe()
    while frame is not None:
        if frame.f_globals.get("__name__") == "__main__":
            _ungated.update(sources.nested_code(frame.f_code))
        frame = frame.f_back


def is_ungated(frame: FrameType) -> bool:
    code = hooks.unwatched.get(frame.f_code, frame.f_code)
    is_plain_text = code.co_filename == "<string>" and not originals.has_hooks(code)
    lacks_gate = is_plain_text or NAME not in frame.f_globals or code in _ungated
    return lacks_gate and sources.is_users(code.co_filename)


def is_lone_line(frame: FrameType) -> bool:
    """Whether this is a statement at a plain prompt, with no loop that a wait would make serial."""
    is_typed = hasattr(sys, "ps1") and frame.f_code.co_name == "<module>"
    is_typed = is_typed and {"map", "starmap", "reduce"}.isdisjoint(frame.f_code.co_names)
    steps = dis.get_instructions(frame.f_code) if is_typed else ()
    return is_typed and not any("BACKWARD" in step.opname for step in steps)


hooks.survey = lambda: _survey(len(sys.modules))
