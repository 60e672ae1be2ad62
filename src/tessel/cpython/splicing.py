"""Putting hooks into compiled code, which may have no source."""

import dis
import inspect
import itertools
import sys
from types import CodeType

_IS, _EXTENDED = dis.opmap["IS_OP"], dis.opmap["EXTENDED_ARG"]
_LONG_PLACE, _NO_PLACE = 0x80 | 14 << 3, 0x80 | 15 << 3  # Each is for one unit of code.
_MORE, _FIRST = 64, 128  # Flags in the tables' numbers, which have six bits to a byte.


def _steps(code: CodeType) -> list[tuple[dis.Instruction, int]]:
    """Return each instruction, and the bytes of its cache."""
    steps = list(dis.get_instructions(code))
    ends = [*(step.offset for step in steps[1:]), len(code.co_code)]
    return [(step, end - step.offset - 2) for step, end in zip(steps, ends, strict=True)]


_CACHES = {s.opname: size for s, size in _steps(compile("c if a in b else d", "", "eval"))}
_JUMP_IF_FALSE = next(name for name in _CACHES if name.endswith("IF_FALSE"))
_LOAD_CELL = "LOAD_CLOSURE" if sys.version_info < (3, 13) else "LOAD_FAST"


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
    """Replace `a is b` by `(a, b) in hook`. Inner code stays as it is."""
    if not (tests := identity_tests(code)):
        return code
    pair, at = _encode("BUILD_TUPLE", 2), len(code.co_consts)
    return _replacing(
        code, {offset: pair + _is_in(at, is_not) for offset, is_not in tests.items()}, hook
    )


def parameters_of(code: CodeType) -> tuple[str, ...]:
    """Return the positional ones, then those by keyword only, then any `*args` and `**kwargs`."""
    starred = code.co_flags & (inspect.CO_VARARGS | inspect.CO_VARKEYWORDS)
    return code.co_varnames[: code.co_argcount + code.co_kwonlyargcount + starred.bit_count()]


def with_entry_hook(code: CodeType, gate: object, hook: object) -> CodeType:
    """Begin a plain function with `if None in gate and values in hook: return -hook`.

    The values are those of its `parameters_of`, and then the cells of its closure.
    """
    first, names = len(code.co_consts), parameters_of(code)
    own = len({*code.co_varnames, *code.co_cellvars})
    loads = [
        *(
            _encode("LOAD_DEREF" if n in code.co_cellvars else "LOAD_FAST", at)
            for at, n in enumerate(names)
        ),
        *(_encode(_LOAD_CELL, own + at) for at in range(len(code.co_freevars))),
    ]
    rest = (
        _encode("LOAD_CONST", first + 2) + _encode("UNARY_NEGATIVE", 0) + _encode("RETURN_VALUE", 0)
    )
    values = b"".join(loads) + _encode("BUILD_TUPLE", len(loads))
    for test in values + _is_in(first + 2), _encode("LOAD_CONST", first) + _is_in(first + 1):
        rest = test + _encode(_JUMP_IF_FALSE, len(rest) // 2, _CACHES[_JUMP_IF_FALSE]) + rest
    start, cache = next(each for each in _steps(code) if each[0].opname == "RESUME")
    hooked = _replacing(code, {start.offset: _encode("RESUME", 0, cache) + rest}, None, gate, hook)
    return hooked.replace(co_stacksize=max(code.co_stacksize, len(loads), 2))


def _is_in(constant: int, is_not: int = 0) -> bytes:
    return _encode("LOAD_CONST", constant) + _encode("CONTAINS_OP", is_not, _CACHES["CONTAINS_OP"])


def _replacing(code: CodeType, new: dict[int, bytes], *constants: object) -> CodeType:
    """Return code with other instructions at these offsets, and further constants."""
    steps = _steps(code)
    pieces = {
        step.offset: b"" if step.opcode == _EXTENDED else _encode(step.opname, step.arg or 0, cache)
        for step, cache in steps
    } | new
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
        co_consts=(*code.co_consts, *constants),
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
