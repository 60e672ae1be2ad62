from collections.abc import Callable
from types import FrameType
from typing import Any

from tessel.client.future import Future

_Step = Callable[..., object]

class Plan:
    """The parts are in the order of their use. A miss returns None before any submission."""

    def __init__(
        self,
        *,
        acquire: _Step,
        link: object,
        site: int,
        recall: _Step | None,  # If the calls have paths: it returns a `Repeat`, or None.
        is_calm: _Step,
        nearest: _Step,  # With `unguarded`, it says that no `try` is around the call.
        unguarded: object,
        is_as_before: _Step | None,
        freeze: _Step,
        calls_per_freeze: int,
        last_calls: dict[int, int],  # These two are by site.
        counts: dict[int, int],
        describe: _Step | None,  # For paths with no `Repeat`.
        no_files: object,
        before_first: _Step,
        before_second: _Step,
        is_ready: _Step,
        hooks: object,
        marks_for_call: _Step,  # If `hooks.marks_calls`. A call with marks is a miss.
        send: _Step,
        rename: _Step | None,  # In place of `send`.
        misses: tuple[type[BaseException], ...],
        reader: object,
        make_future: _Step,
        end: _Step,
        clock: _Step,  # For `planner.last_call`.
        planner: object,
        release: _Step,
    ) -> None: ...
    def __call__(
        self, args: tuple[Any, ...], kwargs: dict[str, Any], caller: FrameType, /
    ) -> Future | None: ...
