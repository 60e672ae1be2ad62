"""What a run and its allocations tell each other through the cluster's directory.

    allocations/lock      held by the run
    allocations/pulse     touched by it, since a machine that has died may keep its locks
    allocations/TICKET/   there while the run wants that allocation
        lock              held by its batch script
        warned            Slurm has signalled that it will end

So neither depends on Slurm's controller, or on a connection, to learn that the other has gone.
"""

import os
import tempfile
from contextlib import suppress
from pathlib import Path

from tessel.launch.processes import is_locked, lock
from tessel.net.cluster import Cluster
from tessel.system.removal import discard_folder


class Tickets:
    def __init__(self, cluster: Cluster) -> None:
        self._folder = cluster.path / "allocations"

    def take_over(self) -> None:
        """Void those of earlier runs, and be the run for as long as this process lives."""
        discard_folder(self._folder)
        self._folder.mkdir(mode=0o700, exist_ok=True)
        lock(self._folder / "lock")
        self.beat()

    def beat(self) -> None:
        with suppress(OSError):
            (self._folder / "pulse").touch()

    def pulse(self) -> int | None:
        """Return a number that keeps changing, or None if there is no run."""
        with suppress(FileNotFoundError), (self._folder / "pulse").open("rb") as file:
            if is_locked(self._folder / "lock"):
                return os.fstat(file.fileno()).st_mtime_ns  # NFS looks afresh at what is opened.
        return None

    def issue(self) -> str:
        return Path(tempfile.mkdtemp(dir=self._folder)).name

    def void(self, ticket: str) -> None:
        discard_folder(self._folder / ticket)

    def is_valid(self, ticket: str) -> bool:
        return (self._folder / ticket).exists()

    def hold(self, ticket: str) -> None:
        with suppress(FileNotFoundError):
            lock(self._folder / ticket / "lock")

    def is_held(self, ticket: str) -> bool:
        return "lock" in self._files(ticket) and is_locked(self._folder / ticket / "lock")

    def warn(self, ticket: str) -> None:
        with suppress(OSError):
            (self._folder / ticket / "warned").touch()

    def is_warned(self, ticket: str) -> bool:
        return "warned" in self._files(ticket)

    def _files(self, ticket: str) -> list[str]:
        """NFS remembers for up to a minute that a name was missing, but lists a folder afresh."""
        try:
            return os.listdir(self._folder / ticket)
        except FileNotFoundError:
            return []
