"""Progress on standard error. One thread does all of it, ten times a second."""

import contextlib
import os
import sys
import threading
from collections import deque

from tessel.client.link import JobStopped, Link
from tessel.client.options import RunOptions
from tessel.paths import hooks
from tessel.protocol.insight import Failed, Recording, Snapshot
from tessel.protocol.script import Report
from tessel.protocol.wording import format_duration, harmless
from tessel.script.activity import Activity
from tessel.script.printing import status_line
from tessel.script.printing.progress_lines import describe, name_waits, summarize
from tessel.script.start.hosted import ipython
from tessel.system.errors import ClusterError
from tessel.system.own_time import time
from tessel.usercode.sites import Sites
from tessel.values.report import read_report

_SAMPLE_SECONDS = 0.1
_QUIET_SECONDS = 2.0  # A script that ends sooner shows nothing.
_FIRST_LOG_SECONDS, _MAX_LOG_SECONDS = 5.0, 60.0
_MESSAGE_CHARACTERS = 300


class Progress:
    def __init__(self, link: Link, sites: Sites, options: RunOptions, started: float) -> None:
        self._link, self._sites, self._started = link, sites, started
        self._is_interactive = not options.script.name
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
        self._first_ticket = 0  # Of the present cell.
        if shell := ipython():
            shell.events.register("pre_execute", self._begin_cell)
        self._activity = Activity(link, shell)
        link.on_snapshot = self._on_snapshot
        threading.Thread(target=self._watch, name="tessel-progress", daemon=True).start()

    def close(self, finished: bool) -> None:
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
        self._first_ticket = self._link.next_ticket
        self._started, self._next_log = time.perf_counter(), _FIRST_LOG_SECONDS

    def _on_snapshot(self, snapshot: Snapshot) -> None:
        if self._descriptor is not None:
            self._news += snapshot.failures
            self._news += [
                f"lost node {name}; unless it returns, its unfinished tasks run elsewhere"
                for name in snapshot.lost_nodes
            ]
        self.latest = snapshot

    def _watch(self) -> None:
        shown = None
        while not self._closed.wait(_SAMPLE_SECONDS):
            self._activity.tell(self.latest)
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
        is_active = bool(snapshot.running or snapshot.waiting or snapshot.trials)
        while self._news:
            if isinstance(news := self._news.popleft(), str):
                self._say(news)
            elif news.ticket >= self._first_ticket and (is_active or not self._is_interactive):
                # Otherwise its cell has shown it. Its report may be out of reach for long.
                threading.Thread(target=self._tell, args=[news], name="tessel", daemon=True).start()
        for text in name_waits(snapshot) if seconds >= _FIRST_LOG_SECONDS else ():
            self._say(text)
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
            (report,) = self._link.fetch([failed.ticket], passing=True)  # It may be gone.
            if not isinstance(report, Report) or report.ticket != failed.ticket:
                return  # It had read an undeclared file too early, and has run again.
            failure = read_report(report.data).failure
            what = f"raised {failure.type_name}: {failure.message}" if failure else report.crash
            if not what or (failure and failed.ticket in self._sites.of_parts):
                what = "failed"  # Another part may hold an earlier call's error, which then counts.
            first_line = what.partition("\n")[0][:_MESSAGE_CHARACTERS]
            with self._lock:
                if not self._closed.is_set():
                    self._say(f"{failed.task} {first_line}")

    def _say(self, text: str) -> None:
        assert self._descriptor is not None
        with contextlib.suppress(OSError):
            os.write(self._descriptor, f"tessel: {harmless(text)}\n".encode())


def _style() -> str:
    style = os.environ.get("TESSEL_PROGRESS", "").strip().lower() or "auto"
    if style not in ("auto", "plain", "off"):
        raise ClusterError(f"TESSEL_PROGRESS must be auto, plain or off, not {style!r}")
    return style
