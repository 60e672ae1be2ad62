"""What a code object means and which names it uses, whatever its layout and position."""

import dis
import functools
import itertools
import marshal
import re
from collections.abc import Iterator
from types import CodeType
from typing import Any, NamedTuple

import xxhash

_LAYOUT = {"NOP", "EXTENDED_ARG", "NOT_TAKEN"}
_RAISING = "RAISE_VARARGS", "RERAISE"
_SURE_JUMPS = "JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT"
_JUMPS = {*dis.hasjrel, *dis.hasjabs}
_GLOBAL_USES = {"LOAD_GLOBAL", "STORE_GLOBAL", "DELETE_GLOBAL", "LOAD_NAME"}
_GLOBAL_USES |= {"LOAD_FROM_DICT_OR_GLOBALS"}
_ATTRIBUTE_LOADS = {"LOAD_ATTR", "LOAD_METHOD"}
_COMPREHENSIONS = {"<listcomp>", "<setcomp>", "<dictcomp>", "<genexpr>"}
_CLASS_TRIVIA = {"__firstlineno__", "__doc__"}
_SHAPE_FLAGS = 0x2AC  # *args, **kwargs, and the kinds of generator.


#: Digests for Tessel's own tasks, whose meaning stays the same when their code is edited.
pinned: dict[CodeType, int] = {}


class Summary(NamedTuple):
    """Facts about a code object and all the code inside it."""

    digest: int
    globals: list[str]
    #: Every name and string in the code: all that it could ask an object for, or the environment.
    words: frozenset[str]
    #: Globals and attributes that are used other than by calling them, and so could be returned.
    passed: frozenset[str]
    compared: frozenset[str]  #: Globals and attributes that are an operand of `is` or `==`.
    imports: list[tuple[str, int, tuple[str, ...]]]  #: Module, level and `from` names.
    inner_functions: list[CodeType]
    #: Names whose value is used other than by taking an attribute. Attributes have a dot first.
    handed: frozenset[str]
    sure_imports: frozenset[str]  #: Those that it cannot skip, but by an exception.


#: The attributes that any code which has been summarized, as each task's is, assigns to.
assigned: set[str] = set()


@functools.cache
def summarize(code: CodeType) -> Summary:
    steps = list(_meaningful(code))
    assigned.update(step.argval for step in steps if step.opname == "STORE_ATTR")
    inner = [constant for constant in code.co_consts if isinstance(constant, CodeType)]
    parts = [summarize(constant) for constant in inner]
    used = [step.argval for step in steps if step.opname in _GLOBAL_USES]
    imports = [
        (step.argval, steps[at - 2].argval, steps[at - 1].argval or ())
        for at, step in enumerate(steps)
        if step.opname == "IMPORT_NAME"
    ]
    loaded = tuple(step.argval for step in steps if step.opcode in dis.hasconst)
    if {"query", "eval"}.intersection(code.co_names):  # For pandas, `@name` is a variable.
        used += re.findall(r"@(\w+)", " ".join(_strings(loaded)))
    for text in _strings(loaded):  # NumExpr's expressions and Patsy's formulas name them plainly.
        if " ~ " in text or ("evaluate" in code.co_names and {"ne", "numexpr"} & {*code.co_names}):
            used += re.findall(r"[A-Za-z_]\w*", text)
    functions = [constant for constant in inner if constant.co_name not in _COMPREHENSIONS]
    return Summary(
        pinned.get(code) or _digest(code, steps),
        list(dict.fromkeys(used + [name for part in parts for name in part.globals])),
        frozenset(code.co_names).union(_strings(loaded), *(part.words for part in parts)),
        frozenset(_passed(steps)).union(*(part.passed for part in parts)),
        frozenset(_compared(steps)).union(*(part.compared for part in parts)),
        imports + [statement for part in parts for statement in part.imports],
        functions + [function for part in parts for function in part.inner_functions],
        frozenset(_handed(steps, [name for part in parts for name in part.handed])),
        frozenset(name for name, *_ in imports if not _may_return_without(name, code)),
    )


def _meaningful(code: CodeType) -> Iterator[dis.Instruction]:
    # Python 3.11 leaves the constant of KW_NAMES unresolved.
    steps = [
        step._replace(argval=code.co_consts[step.arg or 0]) if step.opcode in dis.hasconst else step
        for step in dis.get_instructions(code)
        if step.opname not in _LAYOUT
    ]
    for step, following in zip(steps, [*steps[1:], steps[-1]], strict=True):
        if not any(
            s.opname == "STORE_NAME" and s.argval in _CLASS_TRIVIA for s in (step, following)
        ):
            yield step


def _digest(code: CodeType, steps: list[dis.Instruction]) -> int:
    operations: list[tuple[str, Any]] = []
    position: dict[int, int] = {}  # Byte offsets depend on the layout; positions do not.
    unplaced = 0
    for step in steps:
        position |= dict.fromkeys(range(unplaced, step.offset + 1), len(operations))
        unplaced = step.offset + 1
        operations += _operations(step)
    handlers = [
        (position.get(row.start), position.get(row.end), position.get(row.target), row.depth)
        for row in dis.Bytecode(code).exception_entries  # type: ignore[attr-defined]
    ]
    body = [(name, position.get(v.offset) if type(v) is _Target else v) for name, v in operations]
    counts = code.co_argcount, code.co_posonlyargcount, code.co_kwonlyargcount
    names = code.co_varnames, code.co_freevars, code.co_cellvars, code.co_name
    meaning = body, handlers, counts, names, code.co_flags & _SHAPE_FLAGS
    return xxhash.xxh3_64_intdigest(marshal.dumps(meaning, 2))


class _Target(NamedTuple):
    offset: int


def _operations(step: dis.Instruction) -> list[tuple[str, Any]]:
    name = step.opname.replace("_BORROW", "")
    if step.opcode in _JUMPS:
        return [(name, _Target(step.argval))]
    if name.count("_FAST") == 2:  # Two steps, which are fused only when they share a line.
        halves = [half.strip("_") + "_FAST" for half in name.split("_FAST")[:2]]
        return list(zip(halves, step.argval, strict=True))
    if step.opcode in dis.hasconst:
        return [(name, _canonical(step.argval))]
    if step.opcode in dis.hasname:
        return [(name, step.argrepr)]
    if step.opcode in dis.haslocal or step.opcode in dis.hasfree:
        return [(name, step.argval)]
    return [(name, step.arg)]


def _canonical(constant: Any) -> Any:
    if isinstance(constant, CodeType):
        return ["code", summarize(constant).digest]
    if isinstance(constant, frozenset):
        return ["set", sorted(map(repr, constant))]
    if isinstance(constant, slice):
        return ["slice", repr(constant)]
    return tuple(map(_canonical, constant)) if isinstance(constant, tuple) else constant


def _strings(constant: Any) -> Iterator[str]:
    if isinstance(constant, str):
        yield constant
        if "{" in constant:  # A format, such as "{0.name}".
            yield from re.findall(r"\.(\w+)", constant)
    elif isinstance(constant, tuple | frozenset):
        for item in constant:
            yield from _strings(item)


def _compared(steps: list[dis.Instruction]) -> Iterator[str]:
    for at, step in enumerate(steps):
        if step.opname in ("IS_OP", "COMPARE_OP"):
            yield from (s.argval for s in steps[max(0, at - 3) : at] if s.opcode in dis.hasname)


def _passed(steps: list[dis.Instruction]) -> Iterator[str]:
    """Yield the last name of each chain such as `a.b.c` that is not called on the spot."""
    called = False
    for before, step, after in zip(steps, steps[1:], steps[2:], strict=False):
        if step.opname not in _ATTRIBUTE_LOADS:
            called = before.opname == "PUSH_NULL"
        called = called or step.opname == "LOAD_METHOD" or "NULL" in step.argrepr
        ends = after.opname not in _ATTRIBUTE_LOADS and after.opname != "PUSH_NULL"
        if (step.opcode in dis.hasname or step.opname == "LOAD_DEREF") and ends and not called:
            yield step.argval


def _may_return_without(module: str, code: CodeType) -> bool:
    steps = list(dis.get_instructions(code))
    places, unvisited = {step.offset: at for at, step in enumerate(steps)}, [0]
    while unvisited:
        step = steps[at := unvisited.pop()]
        is_end = step.opname in _RAISING or (step.opname, step.argval) == ("IMPORT_NAME", module)
        if step.opname in ("RETURN_VALUE", "RETURN_CONST"):
            return True
        if not is_end:
            after = [] if step.opname in _SURE_JUMPS else [steps[at + 1].offset]
            after += [step.argval] if step.opcode in _JUMPS else []
            unvisited += (places.pop(each) for each in after if each in places)
    return False


def _handed(steps: list[dis.Instruction], inner: list[str]) -> Iterator[str]:
    """A variable that an import binds stands for `import` and the last part of its name."""
    pairs, found, local = list(itertools.pairwise(steps)), set(inner), set[str]()
    for step, after in pairs:
        if "LOAD_FAST" in step.opname and type(step.argval) is tuple:  # Two fused steps.
            local.update(step.argval[: step.opname.startswith("LOAD")])
        if "LOAD_" not in step.opname or after.opname in (*_ATTRIBUTE_LOADS, "STORE_ATTR"):
            continue
        if "LOAD_FAST" in step.opname:
            local.add(step.argval[-1] if type(step.argval) is tuple else step.argval)
        elif step.opcode in dis.hasname or step.opname == "LOAD_DEREF":
            found.add("." * (step.opname in _ATTRIBUTE_LOADS) + step.argval)
    yield from found
    for step, after in pairs:
        is_bound = step.opname.startswith("IMPORT_") and after.opname.startswith("STORE_")
        if is_bound and after.argval in found | local:
            yield f"import {step.argval.rpartition('.')[2]}"
