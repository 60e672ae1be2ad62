"""Keeps up the copies of jobs that have no master, by running a caretaker process for each."""

import logging
import subprocess
import sys
import time
from dataclasses import dataclass, field

from tessel.launch.lifetime import start_child
from tessel.net.cluster import Cluster
from tessel.system.stopped import Stopped

GRACE_SECONDS = 10.0  #: A master that is being restarted will do the work itself.
ROUTINE_SECONDS = 300.0
RETRY_SECONDS = 15.0
_MOST_AT_ONCE = 4

log = logging.getLogger(__name__)


@dataclass
class _Orphan:
    due: float
    changes: int | None = None  # The roster's count when the last pass began.
    process: "subprocess.Popen[bytes] | None" = None
    stopped: Stopped = field(default_factory=Stopped)


class Caretakers:
    def __init__(self, cluster: Cluster) -> None:
        self._command = [sys.executable, "-P", "-m", "tessel.master.caretaker", str(cluster.path)]
        self._orphans: dict[str, _Orphan] = {}

    def due(self, masterless: set[str], changes: int) -> list[str]:
        """Return the jobs that need a pass now, longest overdue first."""
        now = time.monotonic()
        for job_id in self._orphans.keys() - masterless:
            _stop(self._orphans.pop(job_id))
        for job_id in masterless:
            orphan = self._orphans.setdefault(job_id, _Orphan(now + GRACE_SECONDS))
            if orphan.process is not None and (status := orphan.process.poll()) is not None:
                orphan.process = None
                orphan.due = now + (RETRY_SECONDS if status else ROUTINE_SECONDS)
                if status:
                    log.warning("the caretaker of job %s ended with status %d", job_id, status)
            if orphan.process is not None and orphan.stopped.is_for_good(orphan.process.pid):
                orphan.process.kill()
            if orphan.changes not in (None, changes):
                orphan.due = min(orphan.due, now)
        idle = [(one.due, job_id) for job_id, one in self._orphans.items() if one.process is None]
        room = _MOST_AT_ONCE - (len(self._orphans) - len(idle))
        return [job_id for due, job_id in sorted(idle)[:room] if due <= now]

    def start(self, job_id: str, changes: int) -> None:
        orphan = self._orphans[job_id]
        orphan.process, orphan.changes = start_child([*self._command, job_id]), changes

    def close(self) -> None:
        for orphan in self._orphans.values():
            _stop(orphan)


def _stop(orphan: _Orphan) -> None:
    if orphan.process is not None:
        orphan.process.kill()
        orphan.process.wait()
