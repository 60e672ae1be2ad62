"""Progress on standard error, and telling the master's observer what the script is doing.

A call costs nothing here. A wait notes its line. One thread does the rest, ten times a second.
"""

import contextlib
import os
import sys
import threading
import time
from collections import deque
from types import FrameType

from tessel.script import sources, status_line
from tessel.script.files import hooks
from tessel.script.link import JobStopped, Link
from tessel.script.options import RunOptions
from tessel.values.report import read_report
from tessel.wire.cluster import ClusterError
from tessel.wire.insight import Doing, Failed, Recording, Snapshot
from tessel.wire.script import Report
from tessel.wire.wording import format_duration, format_rate, harmless

_SAMPLE_SECONDS = 0.1
_QUIET_SECONDS = 2.0  # A script that ends sooner shows nothing.
_FIRST_LOG_SECONDS, _MAX_LOG_SECONDS = 5.0, 60.0
_NOTABLE_SHARE = 0.25
_MESSAGE_CHARACTERS = 300
_RUNNING, _AT_END = Doing(), Doing("end")


class Progress:
    def __init__(self, link: Link, options: RunOptions, started: float) -> None:
        self._link, self._started = link, started
        self._is_interactive = not options.script.name
        self._doing = _RUNNING
        self._waits: dict[str, tuple[int, int]] = {}  # By line: repeats, and tasks at the last.
        self.latest: Snapshot | None = None
        self._news: deque[Failed | str] = deque()
        self._has_shown = False
        self._next_log = _FIRST_LOG_SECONDS
        self._closed, self._lock = threading.Event(), threading.RLock()
        self._line: status_line.StatusLine | None = None
        self._descriptor: int | None = None  # A copy of standard error, which a script may move.
        style = "off" if options.quiet else _style()
        if style != "off" and sys.__stderr__ is not None:
            self._descriptor = os.dup(2)
            if style == "auto" and status_line.can_show(2):
                self._line = status_line.StatusLine(self._descriptor)
        if options.trace or options.graph:
            link.observe(Recording(str(options.trace or ""), str(options.graph or "")))
        link.on_snapshot, link.on_wait = self._on_snapshot, self._on_wait
        link.on_resume = self._on_resume
        threading.Thread(target=self._watch, name="tessel-progress", daemon=True).start()

    def close(self, finished: bool = True) -> None:
        """Give the terminal back, and sum the run up if anything was shown of it."""
        with self._lock:
            self._closed.set()
            if self._line is not None:
                with contextlib.suppress(OSError), hooks.unwatched:
                    self._line.hide()
            if self._has_shown and self.latest is not None and not self._is_interactive:
                for line in summarize(self.latest, time.perf_counter() - self._started):
                    self._say(line)
                if not finished and self.latest.done:
                    self._say("the done tasks are kept, and the same command resumes the job")

    def _on_wait(self, for_window: bool) -> None:
        if threading.current_thread().name.startswith("tessel"):
            return
        site, submitted = _waiting_line(), self._link.submitted
        if not site:
            self._doing = _AT_END
            return
        if for_window:
            self._doing = Doing("window", site)
            return
        repeats, before = self._waits.get(site, (0, submitted))
        repeats += submitted != before
        self._waits[site] = repeats, submitted
        self._doing = Doing("results", site, repeats)

    def _on_resume(self) -> None:
        if not threading.current_thread().name.startswith("tessel"):
            self._doing = _RUNNING

    def _on_snapshot(self, snapshot: Snapshot) -> None:
        if self._descriptor is not None:
            self._news += snapshot.failures
            self._news += [
                f"lost node {name}; its unfinished tasks run elsewhere"
                for name in snapshot.lost_nodes
            ]
        self.latest = snapshot

    def _watch(self) -> None:
        told, shown = _RUNNING, None
        while not self._closed.wait(_SAMPLE_SECONDS):
            if (doing := self._doing) != told:
                self._link.observe(told := doing)
            seconds = time.perf_counter() - self._started
            is_due = seconds >= _QUIET_SECONDS or str in map(type, list(self._news))
            if is_due and self.latest is not shown:
                shown = self.latest
                with self._lock, contextlib.suppress(OSError):
                    if shown and self._descriptor is not None and not self._closed.is_set():
                        self._show(shown, seconds)

    def _show(self, snapshot: Snapshot, seconds: float) -> None:
        is_active = bool(snapshot.running or snapshot.waiting)
        while self._news:
            if isinstance(news := self._news.popleft(), str):
                self._say(news)
            elif is_active or not self._is_interactive:  # Or else its cell has shown it.
                # Its report may be on a node that is out of reach, so this can take long.
                threading.Thread(target=self._tell, args=[news], name="tessel", daemon=True).start()
        if self._line is not None:
            if is_active or (snapshot.submitted and not self._is_interactive):
                self._line.show(f"tessel: {describe(snapshot)}")
                self._has_shown = True
            else:
                self._line.hide()
        elif is_active and seconds >= self._next_log:
            self._next_log = seconds + min(seconds, _MAX_LOG_SECONDS)
            self._say(f"after {format_duration(seconds)}: {describe(snapshot)}")
            self._has_shown = True

    def _tell(self, failed: Failed) -> None:
        with contextlib.suppress(JobStopped, RuntimeError):  # The run has ended meanwhile.
            (report,) = self._link.fetch([failed.ticket])
            assert isinstance(report, Report)
            failure = read_report(report.data).failure
            what = f"raised {failure.type_name}: {failure.message}" if failure else report.crash
            first_line = what.partition("\n")[0][:_MESSAGE_CHARACTERS]
            with self._lock:
                if not self._closed.is_set():
                    self._say(f"{failed.task} {first_line}")

    def _say(self, text: str) -> None:
        assert self._descriptor is not None
        with contextlib.suppress(OSError):
            os.write(self._descriptor, f"tessel: {harmless(text)}\n".encode())


def describe(snapshot: Snapshot) -> str:
    """Return the state of a run in one line, with what matters most at the front."""
    insight = snapshot.insight
    parts = [f"{snapshot.done:,}/{snapshot.submitted:,} done"]
    if snapshot.failed:
        parts.append(f"{snapshot.failed:,} failed")
    if insight.activity == "window":
        parts.append("window full")
    parts += [f"{snapshot.running:,} running", f"{snapshot.waiting:,} waiting"]
    if insight.rate:
        parts.append(format_rate(insight.rate))
    if (insight.seconds_left or 0) >= 1:  # A sync in a loop always has less, which says nothing.
        more = "+" if insight.may_take_longer else ""
        parts.append(f"{format_duration(insight.seconds_left or 0)}{more} left")
    return ", ".join(parts)


def summarize(snapshot: Snapshot, seconds: float) -> list[str]:
    insight = snapshot.insight
    counts = f"{snapshot.done:,} of {snapshot.submitted:,} tasks done"
    if snapshot.skipped:
        counts += f" ({snapshot.skipped:,} by earlier runs)"
    if snapshot.failed:
        counts += f", {snapshot.failed:,} failed,"
    lines = [
        f"{counts} in {format_duration(seconds)}:"
        f" {min(insight.ideal_seconds / seconds, 1):.0%} of ideal speed on {insight.slots} slots"
    ]
    worst = max(insight.limits, key=lambda limit: limit.overall, default=None)
    if worst is not None and worst.overall >= _NOTABLE_SHARE:
        place = f"{os.path.basename(worst.site)}: " if worst.site else ""
        lines.append(f"{place}{worst.problem} ({worst.overall:.0%} of the slots' time)")
    return lines


def _waiting_line() -> str:
    """Return the user's `file:line` that this thread is in, or nothing after the script's end."""
    frame: FrameType | None = sys._getframe()
    with hooks.unwatched:
        while frame is not None and frame.f_code.co_qualname != "Session.finish":
            if sources.is_users(frame.f_code.co_filename):
                return f"{frame.f_code.co_filename}:{frame.f_lineno}"
            frame = frame.f_back
    return ""


def _style() -> str:
    style = os.environ.get("TESSEL_PROGRESS", "").strip().lower() or "auto"
    if style not in ("auto", "plain", "off"):
        raise ClusterError(f"TESSEL_PROGRESS must be auto, plain or off, not {style!r}")
    return style
