"""A plan for each calling line: the few steps of a call that is like the one before.

`Caller.call` makes about seventy tests, of which nearly all find nothing to do. Once a line has
made some calls, each part is asked to `keep` the reasons why: it tells a guard what must stay so.
A call that passes the guards takes only the steps in `_plans.c`. Any other returns to the general
way, before anything has been submitted. So a plan may be dropped at any time, and decides nothing.

A new test in `Caller.call`, `Homes.send`, `PackedTask.sender` or a wrapper in `script.submit` must
go into the `keep` beside it. `tests/script/test_plans.py` holds them to that.
"""

import threading
from collections.abc import Callable
from time import perf_counter
from types import FrameType
from typing import TYPE_CHECKING, Any

from tessel.client.future import Future, make_future
from tessel.client.link import Link
from tessel.cpython._calling import nearest
from tessel.objects.renaming.plan import Replan
from tessel.paths.describe import UnusualPaths
from tessel.script import _plans
from tessel.script.ambient.installed import history
from tessel.script.ambient.installed.homes import CALLS_PER_FREEZE, Homes
from tessel.script.printing.output import Output
from tessel.script.start import handlers
from tessel.script.submit import ShortWay
from tessel.usercode.declared.widening import Widening
from tessel.usercode.sites import Site, Sites
from tessel.values import hooks
from tessel.values._guard import Guard
from tessel.values.calls import NO_FILES
from tessel.values.errors import CannotTravel
from tessel.values.literals import marks_for_call

if TYPE_CHECKING:
    from tessel.script.waits import Waiter

#: It returns the call's result, or None if the call must take the general way.
Plan = Callable[[tuple[Any, ...], dict[str, Any], FrameType], Future | None]
_FIRST_PAUSE, _LONGEST_PAUSE, _MOST_MISSES = 2, 1024, 8


class Schedule:
    """When a line gets a new plan. One that keeps failing is tried less and less often."""

    __slots__ = ("_due", "_pause", "misses", "plan")

    def __init__(self) -> None:
        self.plan: Plan | None = None
        self.misses = 0  #: In a row.
        self._pause = self._due = _FIRST_PAUSE

    def is_due(self) -> bool:
        """A call has taken the general way. Say whether to make a plan now."""
        self.misses += 1
        if self.plan is not None and self.misses >= _MOST_MISSES:
            self.plan, self.misses, self._due = None, 0, self._pause
        if self.plan is not None or self.misses < self._due:
            return False
        self.misses, self._pause = 0, min(2 * self._pause, _LONGEST_PAUSE)
        self._due = self._pause
        return True


class Planner:
    def __init__(
        self,
        link: Link,
        waiter: "Waiter",
        sites: Sites,
        homes: Homes,
        output: Output,
        lock: threading.RLock,
    ) -> None:
        self._link, self._waiter, self._sites = link, waiter, sites
        self._homes, self._output, self._lock = homes, output, lock
        self.last_call = 0.0  #: When the last call was made, by `time.perf_counter`.

    def plan(self, site: Site, way: ShortWay, widening: Widening | None, is_calm: Guard) -> Plan:
        """`is_calm` stands for the tests that come before a call's place in the output is noted."""
        (before_first, before_second), send, rename, paths, is_ready, reader = way
        tables, entries, output = self._waiter.aliases.defaults, self._waiter.entries, self._output

        def end() -> None:
            if tables.awaited:
                tables.after_call()
            if entries.exposed:
                entries.after_call()
            output.end_call(True)

        steps = _plans.Plan(
            acquire=self._lock.acquire,
            link=self._link,
            site=site.number,
            recall=paths.recall if paths else None,
            is_calm=is_calm,
            nearest=nearest,
            unguarded=self._sites.catchers.unguarded,
            is_as_before=widening.is_as_before if widening else None,
            freeze=self._homes.freeze,
            calls_per_freeze=CALLS_PER_FREEZE,
            last_calls=history.last_calls,
            counts=history.counts,
            describe=paths.describe_for_plan if paths else None,
            no_files=NO_FILES,
            before_first=before_first,
            before_second=before_second,
            is_ready=is_ready,
            hooks=hooks,
            marks_for_call=marks_for_call,
            send=send,
            rename=rename,
            misses=(Replan, UnusualPaths, CannotTravel),
            reader=reader,
            make_future=make_future,
            end=end,
            clock=perf_counter,
            planner=self,
            release=self._lock.release,
        )

        @handlers.step  # It knows a step by its frame.
        def follow(args: tuple[Any, ...], kwargs: dict[str, Any], caller: FrameType) -> Any:
            return steps(args, kwargs, caller)

        return follow
