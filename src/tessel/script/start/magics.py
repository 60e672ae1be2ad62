"""The user's code that IPython runs, or has run, past the gate.

That is what came before `import tessel`, and what `%autoreload`, `%run`, `%prun` or a shell line's
braces compile for themselves. Its functions get the gate, and its other lines get values.
"""

import ast
import copy
import dis
import gc
import re
import sys
import threading
import weakref
from contextlib import suppress
from types import CodeType, FunctionType
from typing import Any

from tessel.cpython import native
from tessel.paths.hooks import listen, watched
from tessel.script.gating import gate, loader, originals
from tessel.usercode.gating import _hooks, sources
from tessel.values.modules import is_tessel_file

_LOADS = "LOAD_NAME", "LOAD_GLOBAL"


def gate_earlier_functions(names: dict[str, Any]) -> None:
    loader.gate_loaded_functions()
    cells: dict[str, dict[CodeType, CodeType]] = {}
    for item in gc.get_objects():
        if type(item) is FunctionType and item.__globals__ is names:
            if (file := item.__code__.co_filename) not in cells:
                cells[file] = _gated(sources.text_of(file), item.__code__)
            item.__code__ = cells[file].get(_place(item.__code__), item.__code__)


def watch(shell: Any) -> None:
    latest, names, expand = threading.local(), shell.user_global_ns, shell.var_expand

    def on_compile(event: tuple[Any, ...]) -> None:
        latest.source = event[0]

    def on_exec(event: tuple[Any, ...]) -> None:
        code, source = event[0], vars(latest).pop("source", None)
        caller = sys._getframe(1).f_back
        if type(code) is not CodeType or not (caller and sources.is_users(code.co_filename)):
            return
        if is_tessel_file(caller.f_code.co_filename) or caller.f_code.co_name == "run_code":
            return
        if any(map(originals.has_hooks, sources.nested_code(code))):
            return
        is_ipythons = str(caller.f_globals.get("__name__")).startswith("IPython.")
        if source and (is_ipythons or not code.co_filename.startswith("<")):
            _gate_inner(code, source)
        if vars(sys.modules["__main__"]) is names:  # A plain `%run` has other globals.
            _hooks.bare_code.add(id(code))
            weakref.finalize(code, _hooks.bare_code.discard, id(code))
            with watched():
                sync(_globals_read(code))

    def sync(used: set[str]) -> None:
        for name in sorted(used & names.keys()):
            names[name] = gate.deep(names[name])

    def expand_values(line: str, depth: int = 0, *args: Any, **kwargs: Any) -> Any:
        """It works on a copy of the names, so they must be synced first."""
        for field in re.findall(r"\{.*?\}|\$\w+", line):
            sync(set(re.findall(r"(?<![.\w])\w+", field)))
        return expand(line, depth + 1, *args, **kwargs)

    shell.var_expand = expand_values
    listen({"compile": on_compile, "exec": on_exec})


def _globals_read(code: CodeType) -> set[str]:
    """Leave out those that the code assigns before it can read them."""
    read, assigned, is_straight = set[str](), set[str](), True
    for step in dis.get_instructions(code):
        is_straight &= step.opcode not in dis.hasjrel
        if step.opname == "STORE_NAME" and is_straight and step.argval not in read:
            assigned.add(step.argval)
        read.update([step.argval] if step.opname in _LOADS else ())
    steps = (step for each in sources.nested_code(code) for step in dis.get_instructions(each))
    return {step.argval for step in steps if step.opname in _LOADS} - assigned


def _gate_inner(code: CodeType, source: Any) -> None:
    if any(type(each) is CodeType for each in code.co_consts):
        gated = _gated(copy.deepcopy(source), code)
        inner = (gated.get(_place(c), c) if type(c) is CodeType else c for c in code.co_consts)
        native.replace_field(code, code.co_consts, tuple(inner))


def _gated(source: Any, like: CodeType) -> dict[Any, CodeType]:
    """Return a text's functions and classes with the gate, by place. Numba's are left out."""
    with suppress(SyntaxError, ValueError, TypeError):
        spared = originals.compiled_by_numba(ast.parse(source)) if "numba" in sys.modules else set()
        top = loader.compile_text(source, like.co_filename, "exec", like.co_flags)
        places = originals._by_place(top).items()
        return {p: c[0] for p, c in places if len(c) == 1 and spared.isdisjoint(p[0].split("."))}
    return {}


def _place(code: CodeType) -> Any:
    return code.co_qualname, code.co_firstlineno
