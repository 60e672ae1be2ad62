"""Progress on standard error, and telling the master's observer what the script is doing.

A call costs nothing here. A wait notes its line. One thread does the rest, ten times a second.
"""

import contextlib
import linecache
import os
import sys
import threading
import time
from collections import deque
from types import FrameType

from tessel.script import sources, status_line
from tessel.script.files import hooks
from tessel.script.hosted import ipython
from tessel.script.link import JobStopped, Link
from tessel.script.options import RunOptions
from tessel.script.progress_lines import describe, summarize
from tessel.values.report import read_report
from tessel.wire.cluster import ClusterError
from tessel.wire.insight import Cell, Doing, Failed, Recording, Snapshot
from tessel.wire.script import Report
from tessel.wire.wording import format_duration, harmless

_SAMPLE_SECONDS = 0.1
_QUIET_SECONDS = 2.0  # A script that ends sooner shows nothing.
_FIRST_LOG_SECONDS, _MAX_LOG_SECONDS = 5.0, 60.0
_MESSAGE_CHARACTERS = 300
_RUNNING, _AT_END, _IDLE = Doing(), Doing("end"), Doing("idle")


class Progress:
    def __init__(self, link: Link, options: RunOptions, started: float) -> None:
        self._link, self._started = link, started
        self._is_interactive = not options.script.name
        self._doing = self._between_waits = _RUNNING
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
        self._silence = ""  # What to say if a named cluster is slow to answer.
        if options.cluster and self._descriptor is not None:
            self._silence = f"waiting for the cluster {options.cluster}; see `tessel status`"
        if options.trace or options.graph:
            link.observe(Recording(str(options.trace or ""), str(options.graph or "")))
        link.on_snapshot, link.on_wait = self._on_snapshot, self._on_wait
        link.on_resume = self._on_resume
        self._shell, self._first_ticket = ipython(), 0
        self._cells: set[str] = set()  # The files of those that the master knows.
        if self._shell:
            self._shell.events.register("pre_execute", self._begin_cell)
            self._shell.events.register("post_execute", self._end_cell)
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
                    self._say("the same command resumes the job, and `tessel discard` removes it")

    def _begin_cell(self) -> None:
        """Each cell gets progress of its own, as a script would."""
        self._doing = self._between_waits = _RUNNING
        self._first_ticket = self._link.next_ticket
        self._started, self._next_log = time.perf_counter(), _FIRST_LOG_SECONDS
        self._waits.clear()

    def _end_cell(self) -> None:
        self._doing = self._between_waits = _IDLE

    def _introduce_cells(self, snapshot: Snapshot) -> None:
        for file in {limit.site.rpartition(":")[0] for limit in snapshot.insight.limits}:
            if file not in self._cells and (label := self._shell.compile.format_code_name(file)):
                self._cells.add(file)
                self._link.observe(Cell(file, label[1], linecache.getlines(file)))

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
            self._doing = self._between_waits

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
            if self._shell and self.latest:
                self._introduce_cells(self.latest)
            seconds = time.perf_counter() - self._started
            if self._silence and self.latest is None and seconds >= _FIRST_LOG_SECONDS:
                self._say(self._silence)
                self._silence = ""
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
            elif news.ticket >= self._first_ticket and (is_active or not self._is_interactive):
                # Otherwise its cell has shown it. Its report may be out of reach for long.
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
