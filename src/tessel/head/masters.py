"""The runs that one head hears from, and those that may be alive though it does not."""

import logging

from msgspec.structs import replace

from tessel.net.connection import Connection
from tessel.protocol import heads as wire

log = logging.getLogger(__name__)


class Masters:
    def __init__(self) -> None:
        self.reports: dict[Connection, wire.JobReport] = {}
        self._opened: dict[Connection, tuple[str, int]] = {}  # They are reading their ledgers.
        self._silent: set[tuple[str, int]] = set()  # Paused or cut off, if not dead.
        self._left: set[tuple[str, int]] = set()  # They hung up, which the records have yet to say.

    def on_opened(self, connection: Connection, job: wire.JobRecord) -> None:
        if not connection.closed:
            self._opened[connection] = job.id, job.epoch

    def on_report(self, connection: Connection, report: wire.JobReport) -> None:
        self.reports[connection] = report
        for runs in self._silent, self._left:
            runs.discard((report.job.id, report.job.epoch))

    def drop(self, connection: Connection) -> None:
        run = self._opened.pop(connection, None)
        if report := self.reports.pop(connection, None):
            run, status = (report.job.id, report.job.epoch), report.status
            done, submitted = status.done, status.submitted
            log.info("job %s: its script left, last at %d/%d done", report.job.id, done, submitted)
        is_back = run in {(other.job.id, other.job.epoch) for other in self.reports.values()}
        if run and not is_back:
            (self._silent if isinstance(connection.error, TimeoutError) else self._left).add(run)

    def misrecorded(self, jobs: list[wire.Job]) -> list[wire.Job]:
        """Return the jobs whose `has_left` is wrong. Heads that restart have only that to go by."""
        present = {(job.id, job.epoch) for job in jobs if job.runner and not job.has_left}
        self._left &= present
        heard = {(report.job.id, report.job.epoch) for report in self.reports.values()}
        return [
            job for job in jobs if (job.id, job.epoch) in (heard if job.has_left else self._left)
        ]

    def views(self, jobs: list[wire.Job]) -> list[wire.JobView]:
        statuses = {(one.job.id, one.job.epoch): one.status for one in self.reports.values()}
        unheard = self._silent.union(self._opened.values())
        jobs = [replace(j, has_left=True) if (j.id, j.epoch) in self._left else j for j in jobs]
        return [
            wire.JobView(job, statuses.get((job.id, job.epoch)), (job.id, job.epoch) in unheard)
            for job in jobs
        ]
