"""Keeping a run's logbook. A thread does the writing, so a slow home folder holds nothing up."""

import asyncio
import os
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from msgspec.msgpack import encode

from tessel.core.attempts import Unit
from tessel.core.master import Master
from tessel.logbook import storage
from tessel.logbook.entries import Ending, Line, Run
from tessel.master.observer.failures import Failures
from tessel.master.observer.meter import Meter
from tessel.protocol.heads import JobRecord
from tessel.protocol.insight import Signature, Snapshot
from tessel.protocol.nodes import Ran
from tessel.protocol.script import Progress, Start
from tessel.system.runs import Runner

_SAVE_SECONDS = 2.0
_PATIENCE_SECONDS = 10.0  # At the run's end, with the disk.


def new_run(start: Start, name: str, job: JobRecord) -> Run:
    places = start.job.folder.path, os.fsencode(os.path.realpath(start.cluster))
    return Run(job.id, job.epoch, name, start.job.title, *places, Runner.ourselves(), time.time())


class Scribe:
    def __init__(self, master: Master, run: Run, notify: Callable[[str], None]) -> None:
        self.run = run
        self._master, self._notify = master, notify
        self._failures, self._meter = Failures(master), Meter(master)
        self._writer, self._thread = storage.Writer(run), ThreadPoolExecutor(1)
        self._trouble, self._has_told = "", False
        self._next_save = 0.0
        self._last = self._later(self._writer.begin)
        self._save()

    @property
    def is_waiting(self) -> bool:
        """Whether some failures' reports have yet to come."""
        return bool(self._failures.waiting)

    def on_signature(self, signature: Signature) -> None:
        line = self._lines()[signature.site]
        line.task, line.parameters = signature.task, signature.parameters
        line.identity = signature.identity

    def on_ran(self, message: Ran) -> None:
        self._meter.on_ran(message)

    def on_done(self, unit: Unit) -> None:
        self._meter.on_done(unit)
        for task in unit.failures:
            self._failures.add(task, unit.host.member.name if unit.host else "")

    def on_progress(self, progress: Progress) -> None:
        """A failure that stands from an earlier run is in no unit."""
        for report in progress.reports if self._master.graph.failed else ():
            if report.failed:
                self._failures.add(self._master.graph.versions.producer[report.ticket], "")

    def on_snapshot(self, snapshot: Snapshot) -> None:
        run = self.run
        run.submitted, run.done, run.skipped = snapshot.submitted, snapshot.done, snapshot.skipped
        if snapshot.failed != run.failed:
            run.failed, self._next_save = snapshot.failed, 0.0

    def tick(self) -> None:
        self._meter.tick()
        if not self._last.done():  # So what waits for the disk stays little.
            return
        self._tell_trouble()
        if self.is_waiting:
            self._write_failures(is_last=False)
        if self._master.now >= self._next_save:
            self._save()

    def finish(self, ending: Ending) -> None:
        self._write_failures(is_last=True)
        self.run.ending = ending
        self._save()
        self._last = self._later(self._writer.end)

    async def drain(self) -> None:
        await asyncio.wait([asyncio.wrap_future(self._last)], timeout=_PATIENCE_SECONDS)
        self._tell_trouble()

    def _lines(self) -> list[Line]:
        lines = self.run.lines
        lines += map(Line, self._master.graph.sites[len(lines) :])
        return lines

    def _write_failures(self, *, is_last: bool) -> None:
        if failed := list(self._failures.take(is_last=is_last)):
            self._write(storage.FAILED, failed)

    def _save(self) -> None:
        run, self._next_save = self.run, self._master.now + _SAVE_SECONDS
        run.updated, run.failed = time.time(), self._master.graph.failed
        run.costs = self._meter.costs()
        run.withdrawn, run.unchecked = self._failures.doubts()
        self._saved_lines = len(self._lines())
        self._write(storage.RUN, run)

    def _write(self, section: str, entry: object) -> None:
        if len(self._lines()) > self._saved_lines:  # The entry may name one of them.
            self._save()
        self._last = self._later(self._writer.write, section, encode(entry))

    def _later(self, action: Callable[..., None], *arguments: object) -> Future[None]:
        def attempt() -> None:
            try:
                if not self._trouble:
                    action(*arguments)
            except (OSError, RuntimeError) as error:  # The second, if the account has no home.
                self._trouble = str(error)

        return self._thread.submit(attempt)

    def _tell_trouble(self) -> None:
        if self._trouble and not self._has_told:
            self._has_told = True
            self._notify(
                f"this run's logbook ends here ({self._trouble}). For one, set TESSEL_HOME to a"
                " folder of yours that has room"
            )
