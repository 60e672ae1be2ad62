"""The script's steps so far, and the libraries in which no worker can follow it."""

import dataclasses
import functools
import itertools
import operator
import threading
from collections import defaultdict
from collections.abc import Callable
from types import CodeType
from typing import Any

from tessel.ambient import patches
from tessel.ambient.installed import steps
from tessel.ambient.installed.steps import ENTER, EXIT, Step
from tessel.ambient.installed.streams import Reading, Stream
from tessel.ambient.installed.ways import Way
from tessel.values import hooks
from tessel.values._guard import Guard
from tessel.values.errors import CannotTravel

_MOST_STEPS = 256  # Each call carries them all, and a new worker takes them all.
MOST_BYTES = 16 * 2**20


@dataclasses.dataclass(eq=False)
class Seeded:
    """A generator, or so it seems, with what the running call has done to it."""

    package: str
    line: str
    stream: Stream
    can_hear: bool  #: Whether a worker can see a task seed it.
    has_seeded: bool = False
    drew_first: bool = False
    is_probe: bool = False  #: Whether only Tessel has seeded it in the script, in order to find it.
    #: Of its latest seeding: the step's data, that call, and the generator just after it.
    step: bytes = b""
    again: functools.partial[Any] = dataclasses.field(init=False)
    first: Reading = dataclasses.field(default_factory=dict)


@dataclasses.dataclass(eq=False)
class Block:
    """An open `with`. One that seemed to change nothing counts once a step is taken inside it."""

    step: Step
    at: int | None = None  #: Its position among the steps.
    value: Any = None


#: By package, why a worker's copy cannot be made like the script's: a sentence and a remedy.
unmatched: dict[str, str] = {}
seeded: dict[int, Seeded] = {}  #: By the id of what is known of the function that seeds.
#: For each function of the user's that a library's context manager decorates, that block.
decorated: dict[CodeType, list[Step]] = {}
#: Each tests that a library still finds in an argument what a worker would.
lent: list[tuple[Step, Callable[[], bool]]] = []
#: It is not empty once any of those is not.
needs_a_look: list[None] = []
blocks: list[Block] = []
last_calls: dict[int, int] = {}  #: Tickets, by site.
counts = defaultdict[int, int](int)  #: Of calls, by site.
_takers: dict[int, tuple[Step, threading.Thread]] = {}  # By the id of the step.


def encode(kind: str, way: Way, package: str, line: str, **details: Any) -> Step:
    from tessel.values import codec  # Not earlier: it imports NumPy.

    encoding = codec.Encoding([(way, patches.assigned())])
    if sum(map(len, pieces := encoding.pieces())) > MOST_BYTES:
        raise CannotTravel("it is too large")
    return Step(kind, b"".join(pieces), package, line, tuple(encoding.encoder.found), **details)


def add(step: Step) -> None:
    last = [*itertools.takewhile(operator.attrgetter("slot"), reversed(steps.taken))]
    if step.slot and all(block.at is not None for block in blocks):
        others = [each for each in reversed(last) if each.slot != step.slot]
        steps.taken[len(steps.taken) - len(last) :] = others
    if len(steps.taken) >= _MOST_STEPS or sum(len(s.data) for s in steps.taken) > MOST_BYTES:
        return give_up(step.package, f"{step.line} changes it too often. Do that inside the task")
    for block in blocks:
        if block.at is None:
            block.at = len(steps.taken)
            steps.taken.append(block.step)
    steps.taken += [step] * (step.kind != ENTER)
    _note_taker(step)
    hooks.state_changed()


def by_other_threads() -> list[Step]:
    own, found = threading.current_thread(), []
    for step, thread in [*_takers.values()]:
        if thread is not own and any(step is each for each in steps.taken):
            found.append(step)
    return found


def keep_to_one_thread(guard: Guard) -> None:
    """Have a guard test that `by_other_threads` finds none."""
    main = threading.main_thread()
    if _takers and all(thread is main for _, thread in [*_takers.values()]):
        guard.expect_equal(threading.get_ident, main.ident)
        guard.keep_size(_takers)
        for key in [*_takers]:
            guard.keep_entry(_takers, key)
    elif _takers:
        guard.expect_equal(by_other_threads, [])
    else:
        guard.expect_empty(_takers)


def _note_taker(step: Step) -> None:
    kept = {id(step), *map(id, steps.taken), *(id(block.step) for block in blocks)}
    for key in _takers.keys() - kept:
        _takers.pop(key, None)
    _takers[id(step)] = step, threading.current_thread()


def enter(step: Step, *, counts: bool) -> Block:
    blocks.append(block := Block(step))
    _note_taker(step)
    if counts:
        add(step)
    return block


def leave(block: Block) -> None:
    is_innermost = blocks[-1] is block
    blocks.remove(block)
    if block.at is None:
        return
    if not is_innermost:
        problem = f"the block at {block.step.line} ends out of turn. Move it into the task"
        give_up(block.step.package, problem)
    elif block.at == len(steps.taken) - 1:
        steps.taken.pop()
    else:
        steps.taken.append(block.step._replace(kind=EXIT, data=b""))
    hooks.state_changed()


def lend(step: Step, values: list[Any]) -> None:
    """A library has kept these, so the script can change it through them."""
    from tessel.values import codec

    def look() -> int | None:
        try:
            return codec.fingerprint(values)
        except CannotTravel:
            return None

    lent.append((step, functools.partial(lambda first: look() == first, look())))
    needs_a_look[:] = [None]


def give_up(package: str, reason: str) -> None:
    unmatched.setdefault(package, reason)
    needs_a_look[:] = [None]
