"""Checking `is` in the user's code that has no gate, as at a plain prompt; see `values.identity`.

Its functions get the check put in. Code that runs already, or is about to, can only be traced.
"""

import functools
import gc
import itertools
import sys
import traceback
from types import CodeType, FrameType, FunctionType
from typing import Any

from tessel.cpython import native
from tessel.cpython._stack import operands
from tessel.cpython.depths import depths_of
from tessel.cpython.splicing import identity_tests
from tessel.paths.hooks import listen, unwatched
from tessel.values import identity, origin
from tessel.values.modules import is_user_file


@functools.cache
def watch() -> None:
    listen({"exec": _before_exec, "sys.settrace": _before_other_tracer})
    for item in () if origin.has_script else gc.get_objects():
        is_users = type(item) is FunctionType and _is_users(item.__code__)
        if is_users and (code := identity.watch_all(item.__code__)) is not item.__code__:
            item.__code__ = code
    # A frame in its own variable would keep the first call's arguments until a collection.
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe(1)))
    for frame in reversed([*itertools.takewhile(_may_go_on, frames)]):
        if _is_users(frame.f_code) and identity_tests(frame.f_code):
            _Tracer(frame.f_code).enter(frame)


def _may_go_on(frame: FrameType) -> bool:
    """The script's first frame is left where it is, since Tessel runs the rest with a gate."""
    is_top = frame.f_code.co_name == "<module>" and frame.f_globals.get("__name__") == "__main__"
    return not (origin.has_script and is_top)


def _is_users(code: CodeType) -> bool:
    """Under a script, code with no file is mostly what a library has generated."""
    file = code.co_filename
    return is_user_file(file) and not (origin.has_script and file.startswith("<"))


def _before_exec(arguments: tuple[Any, ...]) -> None:
    caller = sys._getframe(1).f_back
    is_own = caller is None or is_user_file(caller.f_code.co_filename)
    if type(code := arguments[0]) is CodeType and (is_own or _is_users(code)):
        if (inner := identity.watch_inner(code)) is not code:
            native.replace_field(code, code.co_consts, inner.co_consts)
        if identity_tests(code):
            _Tracer(code)


def _before_other_tracer(arguments: tuple[Any, ...]) -> None:
    for frame, _ in traceback.walk_stack(sys._getframe()):
        is_traced = frame.f_trace_opcodes and is_user_file(frame.f_code.co_filename)
        if is_traced and identity_tests(frame.f_code):
            raise identity.refusal(
                "this code compares values with `is`, which a debugger or tracer would keep Tessel"
                " from checking. Use ==, or move that test into a function"
            )


def _set_tracer(function: Any) -> None:
    with unwatched:
        sys.settrace(function)


class _Tracer:
    """It takes any other's place until the next frame of this code has ended."""

    def __init__(self, code: CodeType) -> None:
        self._code, self._tests, self._other = code, identity_tests(code), sys.gettrace()
        self._depths = depths_of(code)
        _set_tracer(self.enter)

    def enter(self, frame: FrameType, *event: Any) -> Any:
        if frame.f_code is not self._code:
            return None
        frame.f_trace, frame.f_trace_opcodes = self._step, True
        _set_tracer(lambda *event: None)  # Only now does Python 3.12 report each instruction.
        return self._step

    def _step(self, frame: FrameType, event: str, argument: Any) -> Any:
        if event == "opcode" and frame.f_lasti in self._tests:
            try:
                identity.check_pair(*operands(frame, self._depths[frame.f_lasti]))
            except BaseException:
                frame.f_trace_opcodes = False  # Python now removes the tracer.
                raise
        elif event == "return":
            _set_tracer(self._other)
        return self._step
