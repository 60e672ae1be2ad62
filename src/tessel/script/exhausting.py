"""`sum`, `max` and their like take all of an iterator, so its calls can start together.

Line by line they use each item before they ask for the next. That shows if a key looks at what the
iterator changes, or if an item is a part of something that the iterator changes.
"""

import ast
import dis
import functools
import gc
import itertools
import re
import sys
import types
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from tessel.client.future import pending_version
from tessel.script import mapping
from tessel.script.gating import kinds, originals
from tessel.usercode.gating import path_flow
from tessel.usercode.gating.syntax import NAME
from tessel.usercode.modes import Mode
from tessel.values.errors import Unfit

if TYPE_CHECKING:
    from tessel.script.waits import Waiter

__tessel__ = None  # What the user's generators yield to this module need not be synced.
_MOST_ITEMS = 65536
_LEADING_ON = tuple, types.CellType, types.MethodType, functools.partial
_CHANGING = {"STORE_GLOBAL", "STORE_ATTR", "STORE_SUBSCR", "STORE_SLICE", "DELETE_SUBSCR"}


def values(
    waiter: "Waiter", run: list[Any], items: Iterator[Any], consumer: Any, key: Any
) -> Iterator[Any]:
    """Yield values, but let a run of calls start together before waiting for the first."""
    is_stepwise = consumer is not sorted and consumer.__name__ != "join"
    most = 1 if is_stepwise and _looks_around(key) and _may_change_things(items) else _MOST_ITEMS
    while run:
        # A later call may write a future that has another name, or that stands for an argument.
        if not pending_version(run[-1]) or sys.getrefcount(run[-1]) > 2 or len(run) >= most:
            yield from _synced(waiter, run, is_stepwise and len(run) > 1)
            run = []
        count = len(run)
        run += itertools.islice(items, 1)
        if len(run) == count:
            break
    yield from _synced(waiter, run, is_stepwise)


def _synced(waiter: "Waiter", run: list[Any], is_late: bool) -> list[Any]:
    versions = list(map(pending_version, run))
    waiter.addressed.sync(run)
    waiter.sync(run, paths=False)  # It fills the list.
    for version, item in (
        zip(versions, run, strict=True) if is_late and waiter.aliases._heals else ()
    ):
        if version and _has_changed_part(waiter, item, version - 1):
            raise waiter.caller.refuse(
                Unfit(
                    "a task returns a part of its argument, which a generator changes before `sum`"
                    " or its like has used that result. Return a copy, or sync it in the generator"
                )
            )
    return run


def _has_changed_part(waiter: "Waiter", result: object, ticket: int) -> bool:
    from tessel.values.members import mutable_objects, stop_at_pending  # It imports NumPy.

    roots = map(waiter.aliases._keeper.root_of, mutable_objects([result], stop_at_pending))
    return any(root and root.changed > ticket for root in roots)


def _looks_around(key: Any) -> bool:
    """Say whether a key function may use more than its item."""
    if type(key) is types.FunctionType:
        steps = dis.get_instructions(code := originals.original_code(key.__code__))
        names = {step.argval for step in steps if step.opname == "LOAD_GLOBAL"}
        has_inner = types.CodeType in map(type, code.co_consts)
        outer = names & {*key.__globals__, "open"}
        return bool(outer or has_inner or key.__closure__ or key.__defaults__)
    if kinds.is_builtin(key):
        return type(key.__self__) is not types.ModuleType
    return key is not None and kinds.package_of(key) not in ("builtins", "operator")


def _may_change_things(items: Iterator[Any]) -> bool:
    found: list[Any] = [items]
    for item in found:  # The list grows as it is read.
        inner: list[Any] = []
        if callee := mapping.marked(item):
            declared = itertools.chain(*callee.task.parameters.declarations.values())
            if any(each.mode not in (Mode.READ_FILE, Mode.READ_DIR) for each in declared):
                return True
        elif type(item) is types.GeneratorType and (frame := item.gi_frame):
            if _has_effects(item.gi_code):
                return True
            inner = [*map(frame.f_globals.get, item.gi_code.co_names), *gc.get_referents(item)]
        elif type(item) is types.FunctionType and NAME in item.__globals__:
            if _has_effects(item.__code__):
                return True
            inner = [*map(item.__globals__.get, item.__code__.co_names), *(item.__closure__ or ())]
        elif id(type(item)) in kinds.ITERATORS or type(item) in _LEADING_ON:
            inner = gc.get_referents(item)
        known = set(map(id, found)) if inner else ()
        found += [each for each in inner if id(each) not in known]
    return False


def _has_effects(code: types.CodeType) -> bool:
    """A call whose result is dropped has some, and so may a method of the user's."""
    steps, users = (
        [*dis.get_instructions(originals.original_code(code))],
        path_flow.helpers_of(code),
    )
    return any(
        step.opname in _CHANGING
        or (step.opname == "STORE_DEREF" and step.argval in code.co_freevars)
        or (step.opname == "BINARY_OP" and step.argrepr.endswith("="))
        or (step.opname.startswith("CALL") and following.opname == "POP_TOP")
        or (
            step.opname in ("LOAD_ATTR", "LOAD_METHOD")
            and not all(map(_is_reader, users(step.argval)))
        )
        for step, following in itertools.pairwise(steps)
    )


def _is_reader(function: ast.FunctionDef) -> bool:
    is_task = any("task" in ast.unparse(each) for each in function.decorator_list)
    return is_task and not re.search("Write|Accumulate", ast.unparse(function.args))
