"""Code that the script has as text, for `exec`, `eval` or a library's own evaluator."""

import collections
import functools
import re
import weakref
from types import CodeType, FrameType
from typing import Any

from tessel.script.gating import loader
from tessel.script.gating.originals import FUTURE_FLAGS

#: The text and mode of each code object that the user's code has made with `compile`.
_compiled: weakref.WeakKeyDictionary[CodeType, tuple[str | bytes, str]]
_compiled = weakref.WeakKeyDictionary()


def compile_and_note(
    args: tuple[Any, ...], kwargs: dict[str, Any], caller: FrameType
) -> CodeType | None:
    """Do a usual call of `compile`, and keep its text. None leaves the call to the script."""
    given = dict(zip(("source", "filename", "mode"), args, strict=False)) | kwargs
    if len(args) + len(kwargs) != 3 or type(given.get("source")) not in (str, bytes):
        return None
    try:
        code: CodeType = compile(
            **given, flags=caller.f_code.co_flags & FUTURE_FLAGS, dont_inherit=True
        )
    except Exception:
        return None
    _compiled[code] = given["source"], given["mode"]
    return code


def with_gate(function: Any, args: tuple[Any, ...], caller: FrameType) -> CodeType | None:
    """Return gated code for the first argument of `exec` or `eval`, or None if it can have none."""
    source, (_, variables, *_) = args[0], (*args[1:], None, None)
    # A mapping of the user's might make up a value for the gate's name.
    if type(variables).__name__ not in ("NoneType", "dict", "FrameLocalsProxy"):
        return None
    if type(source) is CodeType and source in _compiled:
        return _compile(*_compiled[source], source.co_filename, source.co_flags)
    if type(source) in (str, bytes):
        source = source.lstrip() if function is eval else source
        return _compile(source, function.__name__, "<string>", caller.f_code.co_flags)
    return None


@functools.lru_cache(maxsize=256)
def _compile(source: str | bytes, mode: str, file: str, flags: int) -> CodeType | None:
    try:
        return loader.compile_text(source, file, mode, flags)
    except (SyntaxError, ValueError):
        return None  # The script's own call will say what is wrong.


def variables_in(expression: str, caller: FrameType) -> dict[str, Any]:
    """Return the caller's variables that an expression for pandas or NumExpr may name."""
    names = collections.ChainMap(caller.f_locals, caller.f_globals)
    return {name: names[name] for name in re.findall(r"\w+", expression) if name in names}
