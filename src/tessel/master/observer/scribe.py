"""Keeping a run's logbook. A thread does the writing, so a slow home folder holds nothing up."""

import asyncio
import os
import platform
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from msgspec.msgpack import encode
from msgspec.structs import replace

from tessel.core.attempts import Unit
from tessel.core.master import Master
from tessel.logbook import storage
from tessel.logbook.entries import Ending, Line, Run
from tessel.master.observer.calls import BLOCK_CALLS, block_from
from tessel.master.observer.failures import Failures
from tessel.master.observer.meter import Meter
from tessel.protocol.deeds import Deeds, Did, Source
from tessel.protocol.heads import JobRecord
from tessel.protocol.insight import Signature, Snapshot
from tessel.protocol.job_names import Folder, Known, is_same_command
from tessel.protocol.nodes import Ran
from tessel.protocol.script import Progress, Start
from tessel.protocol.wording import as_text
from tessel.system.runs import Runner

_SAVE_SECONDS = 2.0
_BLOCKS_AT_ONCE = 4
_MOST_QUEUED_BYTES = 64 * 2**20
_PACKAGE = "package:"
PATIENCE_SECONDS = 10.0  # At the run's end, with the disk.


def new_run(start: Start, name: str, job: JobRecord) -> Run:
    places = start.job.folder.path, os.fsencode(os.path.realpath(start.cluster))
    return Run(job.id, job.epoch, name, start.job.title, *places, Runner.ourselves(), time.time())


def unfinished_job(start: Start) -> str:
    """Return the id of this command's last job, here or in a folder that may have moved here."""
    cluster = os.fsencode(os.path.realpath(start.cluster))
    folders = start.job.folder.path, start.job.moved_from
    for run in (run for run in storage.latest_runs() if run.cluster == cluster):
        known = Known(run.name, run.title, Folder(run.folder), False, run.began)
        is_same = is_same_command(known, replace(start.job, moved_from=run.folder))
        if is_same and (run.folder in folders or not os.path.exists(run.folder)):
            return run.job if run.ending in ("", "stopped") else ""
    return ""


def packages_of(start: Start) -> dict[str, str]:
    """Return their versions; see `script.start.software`."""
    software = {os.fsdecode(name): value.decode() for name, value in start.job.software.items()}
    found = (name.removeprefix(_PACKAGE) for name in software if name.startswith(_PACKAGE))
    versions = {as_text(name): software[_PACKAGE + name].split()[0] for name in sorted(found)}
    return {"Python": platform.python_version()} | versions


class Scribe:
    def __init__(
        self, master: Master, run: Run, packages: dict[str, str], notify: Callable[[str], None]
    ) -> None:
        self.run = run
        self._master, self._notify = master, notify
        self._failures, self._meter = Failures(master), Meter(master)
        self._writer, self._thread = storage.Writer(run), ThreadPoolExecutor(1)
        self._trouble, self._has_told = "", False
        self._next_save = 0.0
        self._unwritten, self._least_calls = 1, BLOCK_CALLS  # The first such task, and a count.
        self._given_bytes = self._written_bytes = 0
        self._last = self._later(self._writer.begin)
        self._save()
        self._write(storage.PACKAGES, packages)

    @property
    def is_waiting(self) -> bool:
        """Whether some failures' reports have yet to come."""
        return bool(self._failures.waiting)

    @property
    def is_behind(self) -> bool:
        """Whether a block of calls, or more, has yet to be written."""
        is_open = not (self._trouble or self._writer.is_full(storage.CALLS))
        return is_open and self._master.graph.count - self._unwritten >= self._least_calls

    def hurry(self) -> None:
        """The run is ending, so its last calls need not fill a block."""
        self._least_calls = 1

    def on_source(self, source: Source) -> None:
        self._write(storage.CODE, source)

    def on_deeds(self, message: Deeds) -> None:
        if self._given_bytes - self._written_bytes > _MOST_QUEUED_BYTES:
            self.run.is_cut = True
            return
        for section, is_read in (storage.READS, True), (storage.WRITES, False):
            if deeds := [d for d in message.deeds if (d.did in (Did.READ, Did.USE)) is is_read]:
                self._write(section, deeds)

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
        if (is_due := self._master.now >= self._next_save) or self.is_behind:
            self._write_calls()
        if is_due:
            self._save()

    def finish(self, ending: Ending) -> None:
        self._write_failures(is_last=True)
        self.run.ending = ending
        self._save()
        self._last = self._later(self._writer.end)

    async def drain(self) -> None:
        await asyncio.wait([asyncio.wrap_future(self._last)], timeout=PATIENCE_SECONDS)
        self._tell_trouble()

    def _lines(self) -> list[Line]:
        lines = self.run.lines
        lines += map(Line, self._master.graph.sites[len(lines) :])
        return lines

    def _write_failures(self, *, is_last: bool) -> None:
        if failed := list(self._failures.take(is_last=is_last)):
            self._write(storage.FAILED, failed)

    def _write_calls(self) -> None:
        for _ in range(_BLOCKS_AT_ONCE):
            graph = self._master.graph
            if self._unwritten < graph.count and not self._writer.is_full(storage.CALLS):
                block, self._unwritten = block_from(graph, self._unwritten)
                self._write(storage.CALLS, block)

    def _save(self) -> None:
        run, self._next_save = self.run, self._master.now + _SAVE_SECONDS
        run.updated, run.failed = time.time(), self._master.graph.failed
        run.costs, run.is_cut = self._meter.costs(), run.is_cut or self._writer.is_cut
        run.withdrawn, run.unchecked = self._failures.doubts()
        self._saved_lines = len(self._lines())
        self._write(storage.RUN, run)

    def _write(self, section: str, entry: object) -> None:
        if len(self._lines()) > self._saved_lines:  # The entry may name one of them.
            self._save()
        self._given_bytes += len(data := encode(entry))
        self._last = self._later(self._put, section, data)

    def _put(self, section: str, data: bytes) -> None:
        self._writer.write(section, data)
        self._written_bytes += len(data)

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
