"""Tasks that only append to what they write, and so cannot change anything inside it."""

import collections
import dis
import functools
import itertools
from types import CodeType, FunctionType
from typing import Any

from tessel.worker.arguments import Arguments

_INTROSPECTION = {"locals", "vars", "eval", "exec", "f_locals"}


def appended_to(function: Any, arguments: Arguments) -> Any:
    """Return the one list or deque that a call writes, if it can do no more than lengthen it."""
    if type(function) is not FunctionType or len(arguments.writes) != 1:
        return None
    target, *others = arguments.writes[0]
    if others or type(target) not in (list, collections.deque):
        return None
    # It must come from an input, and by no other way.
    if sum(item is target for item in arguments.borrowed) != 1:
        return None
    positions = _appending_positions(function.__code__)
    is_safe = any(given is target for at, given in enumerate(arguments.args) if at in positions)
    return target if is_safe else None


@functools.cache
def _appending_positions(code: CodeType) -> set[int]:
    used = set(code.co_cellvars)
    for step, following in itertools.pairwise(dis.get_instructions(code)):
        if step.opcode in dis.haslocal:  # One step may take two variables.
            *names, last = step.argval if type(step.argval) is tuple else [step.argval]
            is_attribute = following.opname in ("LOAD_METHOD", "LOAD_ATTR")
            appends = is_attribute and following.argval in ("append", "extend")
            used.update(names, () if appends else [last])
    if _INTROSPECTION.intersection(code.co_names):
        return set()
    return {at for at, name in enumerate(code.co_varnames[: code.co_argcount]) if name not in used}
