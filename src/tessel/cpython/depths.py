"""The depth of a frame's stack. Python 3.12 and 3.13 do not store it for a trace function."""

import dis
from types import CodeType
from typing import Any

_JUMPS = {*dis.hasjrel, *dis.hasjabs}
_ENDS = "JUMP_FORWARD", "JUMP_BACKWARD", "RETURN_VALUE", "RETURN_CONST", "RAISE_VARARGS", "RERAISE"


def depths_of(code: CodeType) -> dict[int, int]:
    """Return it before each instruction, by offset."""
    bytecode: Any = dis.Bytecode(code)
    steps, found = [*bytecode], dict[int, int]()
    places = {step.offset: at for at, step in enumerate(steps)}
    starts = [(0, 0), *((e.target, e.depth + e.lasti + 1) for e in bytecode.exception_entries)]
    for offset, depth in starts:
        for step in steps[places[offset] :]:
            if step.offset in found:
                break
            found[step.offset] = depth
            if step.opcode in _JUMPS:
                effect = dis.stack_effect(step.opcode, step.arg, jump=True)
                starts.append((step.argval, depth + effect))
            if step.opname.startswith(_ENDS):
                break
            is_resumed = step.opname == "RETURN_GENERATOR"  # With the value that was sent.
            depth += is_resumed or dis.stack_effect(step.opcode, step.arg, jump=False)
    return found
