"""The runs that one head hears from, and those that may be alive though it does not."""

import logging

from tessel.wire import heads as wire
from tessel.wire.connection import Connection

log = logging.getLogger(__name__)


class Masters:
    def __init__(self) -> None:
        self.reports: dict[Connection, wire.JobReport] = {}
        self._opened: dict[Connection, tuple[str, int]] = {}  # They are reading their ledgers.
        self._silent: set[tuple[str, int]] = set()  # Paused or cut off, if not dead.

    def on_opened(self, connection: Connection, job: wire.JobRecord) -> None:
        if not connection.closed:
            self._opened[connection] = job.id, job.epoch

    def on_report(self, connection: Connection, report: wire.JobReport) -> None:
        self.reports[connection] = report
        self._silent.discard((report.job.id, report.job.epoch))

    def drop(self, connection: Connection) -> None:
        run = self._opened.pop(connection, None)
        if report := self.reports.pop(connection, None):
            run, status = (report.job.id, report.job.epoch), report.status
            done, submitted = status.done, status.submitted
            log.info("job %s: its script left, last at %d/%d done", report.job.id, done, submitted)
        is_back = run in {(other.job.id, other.job.epoch) for other in self.reports.values()}
        if run and isinstance(connection.error, TimeoutError) and not is_back:
            self._silent.add(run)

    def views(self, jobs: list[wire.Job]) -> list[wire.JobView]:
        statuses = {(one.job.id, one.job.epoch): one.status for one in self.reports.values()}
        unheard = self._silent.union(self._opened.values())
        return [
            wire.JobView(job, statuses.get((job.id, job.epoch)), (job.id, job.epoch) in unheard)
            for job in jobs
        ]
