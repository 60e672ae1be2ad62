"""Replacing `a is b` by `(a, b) in hook` in compiled code, which may have no source."""

import dis
import itertools
from types import CodeType

_IS, _EXTENDED = dis.opmap["IS_OP"], dis.opmap["EXTENDED_ARG"]
_LONG_PLACE, _NO_PLACE = 0x80 | 14 << 3, 0x80 | 15 << 3  # Each is for one unit of code.
_MORE, _FIRST = 64, 128  # Flags in the tables' numbers, which have six bits to a byte.


def _steps(code: CodeType) -> list[tuple[dis.Instruction, int]]:
    """Return each instruction, and the bytes of its cache."""
    steps = list(dis.get_instructions(code))
    ends = [*(step.offset for step in steps[1:]), len(code.co_code)]
    return [(step, end - step.offset - 2) for step, end in zip(steps, ends, strict=True)]


_CACHES = {step.opname: size for step, size in _steps(compile("a in b", "", "eval"))}


def identity_tests(code: CodeType) -> dict[int, int]:
    """Return 1 for each `is not` and 0 for each `is`, by offset, but for None and its like."""
    return {
        step.offset: step.arg or 0
        for (before, _), (step, _) in itertools.pairwise(
            _steps(code) if _IS in code.co_code[::2] else ()
        )
        if step.opcode == _IS and (step.is_jump_target or not _loads_singleton(before))
    }


def with_hook_for_is(code: CodeType, hook: object) -> CodeType:
    """Inner code stays as it is."""
    if not (tests := identity_tests(code)):
        return code
    steps = _steps(code)
    pieces = {
        step.offset: b"" if step.opcode == _EXTENDED else _encode(step.opname, step.arg or 0, cache)
        for step, cache in steps
    }
    call = _encode("BUILD_TUPLE", 2) + _encode("LOAD_CONST", len(code.co_consts))
    for offset, is_negated in tests.items():
        pieces[offset] = call + _encode("CONTAINS_OP", is_negated, _CACHES["CONTAINS_OP"])
    moved = _aim_jumps(pieces, steps, len(code.co_code))
    handlers = bytearray()
    for entry in dis.Bytecode(code).exception_entries:  # type: ignore[attr-defined]
        start, end, target = (moved[offset] for offset in entry[:3])
        first = len(handlers)
        for number in start, end - start, target, entry.depth << 1 | entry.lasti:
            handlers += _flagged(_digits(number)[::-1])
        handlers[first] |= _FIRST
    places = [step.positions for step, _ in steps for _ in pieces[step.offset][::2]]
    return code.replace(
        co_code=b"".join(pieces.values()),
        co_consts=(*code.co_consts, hook),
        co_exceptiontable=bytes(handlers),
        co_linetable=_line_table(places, code.co_firstlineno),
    )


def _loads_singleton(step: dis.Instruction) -> bool:
    return step.opname == "LOAD_CONST" and type(step.argval) in (type(None), bool, type(...))


def _encode(name: str, argument: int, cache: int = 0) -> bytes:
    *high, low = argument.to_bytes(4).lstrip(b"\0") or b"\0"
    prefixes = b"".join(bytes([_EXTENDED, each]) for each in high)
    return prefixes + bytes([dis.opmap[name], low]) + bytes(cache)


def _aim_jumps(
    pieces: dict[int, bytes], steps: list[tuple[dis.Instruction, int]], end: int
) -> dict[int, int]:
    """Return where each old offset now is, in units. A longer jump may lengthen others."""
    jumps = [(step, cache) for step, cache in steps if step.opcode in dis.hasjrel]
    moved: dict[int, int] = {}
    while True:
        starts = itertools.accumulate((len(each) // 2 for each in pieces.values()), initial=0)
        before, moved = moved, dict(zip([*pieces, end], starts, strict=True))
        if moved == before:
            return moved
        for step, cache in jumps:
            distance = abs(moved[step.argval] - moved[step.offset + 2 + cache])
            pieces[step.offset] = _encode(step.opname, distance, cache)


def _line_table(places: list[dis.Positions | None], last: int) -> bytes:
    table = bytearray()
    for place in places:
        if place is None or place.lineno is None:
            table.append(_NO_PLACE)
            continue
        change, last = place.lineno - last, place.lineno
        columns = (0 if column is None else column + 1 for column in place[2:])
        table.append(_LONG_PLACE)
        for number in abs(change) << 1 | (change < 0), (place.end_lineno or last) - last, *columns:
            table += _flagged(_digits(number))
    return bytes(table)


def _digits(number: int) -> list[int]:
    return [number >> shift & 63 for shift in range(0, number.bit_length() or 1, 6)]


def _flagged(digits: list[int]) -> bytes:
    return bytes([*(digit | _MORE for digit in digits[:-1]), digits[-1]])
