"""Tasks that only append to what they write, and so cannot change anything inside it.

Any other use of the parameter has the worker compare all that is inside, which costs only time.
"""

import collections
import dis
import functools
import itertools
import sys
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


def _is_called(step: dis.Instruction) -> bool:
    """A method that is kept would lead back to the list."""
    if sys.version_info >= (3, 12):
        return step.opname == "LOAD_ATTR" and bool((step.arg or 0) & 1)
    return step.opname == "LOAD_METHOD"


@functools.cache
def _appending_positions(code: CodeType) -> set[int]:
    used = set(code.co_cellvars)
    for step, following in itertools.pairwise(dis.get_instructions(code)):
        if step.opcode in dis.haslocal:  # One step may take two variables.
            *names, last = step.argval if type(step.argval) is tuple else [step.argval]
            appends = _is_called(following) and following.argval in ("append", "extend")
            used.update(names, () if appends else [last])
    if _INTROSPECTION.intersection(code.co_names):
        return set()
    return {at for at, name in enumerate(code.co_varnames[: code.co_argcount]) if name not in used}
