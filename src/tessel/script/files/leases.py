"""A run's right to change the user's files, which a later run can take away.

Asking the heads is not enough, since a run may be paused between their answer and its deed. Nor is
the lock in TESSEL_HOME, which two runs need not share. So a run changes files only while it has
locked its *leases*: an empty file beside its journal, and one in each of its stashes, which are on
the same file systems as the user's files. A lease is in the ledger before it is first used. The
next run reads of them there, and removes under its lock each one that it can reach.

A stash may be on a file system with no locks. Its lease then rests on the lock of the first.
"""

import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

from tessel.script.files import waking
from tessel.script.files.homes import locked
from tessel.script.files.journal import Journal
from tessel.script.files.stashes import exists
from tessel.script.link import JobStopped, Link
from tessel.wire.cluster import ClusterError

# A run with --fresh is another job, and has no record of these leases. It is noticed by asking.
_ASK_SECONDS = 1.0


class Leases:
    def __init__(self, link: Link, journal: Journal) -> None:
        self._link, self._journal = link, journal
        self._home = os.path.dirname(journal.file)
        self._paths = [f"{self._home}/{journal.tag}.lease"]
        self._locks = ExitStack()
        self._asked_at = 0.0
        journal.on_stash = self._add

    @contextmanager
    def held(self, *, ask: bool) -> Iterator[None]:
        """Exclude the job's other runs. Raises JobStopped if one has replaced this run."""
        with locked(self._home), self._locks:
            for path in self._paths:
                if not _lock(path, self._locks):
                    self._claim(path)
            if ask or _now() - self._asked_at > _ASK_SECONDS:
                self.ask()
            yield

    def ask(self) -> None:
        """Raise JobStopped if the heads know of a later run."""
        asked_at = _now()
        self._link.fence()
        self._asked_at = asked_at

    def stop_if_replaced(self) -> None:
        """A script whose job has stopped for any other reason may still save its work."""
        if _now() - self._asked_at > _ASK_SECONDS:
            try:
                self.ask()
            except JobStopped as stop:
                if stop.is_replaced:
                    raise

    def _add(self, stash: str) -> None:
        if os.path.dirname(stash) != self._home:
            self._paths.append(f"{stash}/lease")
            self._claim(self._paths[-1])

    def _claim(self, path: str) -> None:
        self._journal.record("lease", path)
        _lock(path, self._locks, os.O_CREAT)  # This fails if the script has removed its stash.
        try:
            self._journal.sync()
        except BaseException:
            with suppress(FileNotFoundError):
                os.unlink(path)  # The journal that would clear it away may be gone.
            raise


def revoke(path: str, journal: str) -> None:
    """Take a lease from an earlier run, once that has finished the step that it is in."""
    with ExitStack() as locks:
        if _lock(path, locks, needs_lock=not exists(journal)):
            os.unlink(path)


def _lock(path: str, locks: ExitStack, flags: int = 0, *, needs_lock: bool = False) -> bool:
    """Lock a lease until `locks` is closed. Return False if it is gone."""
    with suppress(FileNotFoundError, PermissionError):
        descriptor = os.open(path, os.O_RDWR | os.O_NOFOLLOW | flags, 0o600)
        locks.callback(os.close, descriptor)
        if waking.lock(descriptor):
            locks.callback(fcntl.flock, descriptor, fcntl.LOCK_UN)  # A forked child may share it.
        elif needs_lock:
            raise ClusterError(
                "an earlier run of this job, whose TESSEL_HOME is out of reach, may still be"
                " changing its files, and their file system has no locks. Once that run has"
                f" ended, delete {path} and run this again"
            )
        return exists(path)
    return False


def _now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)  # It runs on while the machine is suspended.
