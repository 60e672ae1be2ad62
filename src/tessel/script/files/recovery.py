"""Undoing what the job's earlier runs did to the user's files, so that this run finds the same.

Three sources are tried in turn.

1. Journals in this TESSEL_HOME. If one is the job's latest, it alone can tell a user's edit from
   the job's own work, and the edit is respected.
2. Other journals, or else the ledger's copies of them. They undo only what is provably theirs.
3. Receipts, which go by content, and so serve for a folder that was copied. What is still
   unexplained stops the run.
"""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from tessel.script.files.journal import Journal, seal_dead_run
from tessel.script.files.leases import revoke
from tessel.script.files.stashes import exists
from tessel.script.files.trail import EarlierRun, Trail
from tessel.wire.durable import sync_path


class Recovery:
    """Use it under the lock of the journal's folder."""

    def __init__(self, journal: Journal, trail: Trail, made: set[str], parents: set[str]) -> None:
        """`made` and `parents` are filled with what earlier runs created."""
        self._journal, self._trail, self._made, self._parents = journal, trail, made, parents
        self._home = os.path.dirname(journal.file)
        self._read: set[str] = set()  # Journals' file names.
        self.settled: set[str] = set()  #: Originals' paths on which a journal has the last word.
        self.ours: set[str] = set()  #: Those that hold what an earlier run put there.

    def from_home(self, job: str) -> None:
        """Clear up after earlier runs of this name, and restore the originals of this very job."""
        for name in sorted(os.listdir(self._home), reverse=True):
            if not name.endswith(".log"):
                continue
            earlier = Journal.read(f"{self._home}/{name}")
            earlier.seal(taking_over=True)
            if name.startswith(job):
                earlier.changing |= self._half_restored(name)
                if self._trail.is_latest(name):
                    earlier.refuse_unexplained()
                    self.settled.update(earlier.originals)
                self._restore(earlier)
                self._read.add(name)
            earlier.close(delete=True)

    @contextmanager
    def from_elsewhere(self, directory: str) -> Iterator[None]:
        """The receipts are to be used inside, while the stashes that they name still exist."""
        copies: dict[Journal, EarlierRun] = {}
        try:
            for run in self._trail.earlier():
                if not run.inherited:
                    copy = self._copy(run)
                    copies[copy] = run
                    if run.directory != directory:
                        self._adopt(copy.moved(run.directory, directory))
                    elif os.path.basename(run.file) not in self._read:
                        copy.seal(taking_over=True)
                        copy.changing |= self._half_restored(os.path.basename(run.file))
                        self._restore(copy)
            yield
            for copy, run in copies.items():
                if run.directory == directory:
                    copy.close(delete=True)
                    with suppress(FileNotFoundError):
                        os.unlink(run.file)
                    # Files that it had set aside go back as this run meets their placeholders.
                    for stash in filter(exists, copy.stashes):
                        self._journal.record("stash", stash)
            self._journal.sync()
            self._trail.mark_inherited()
        finally:
            for copy in copies:
                copy.close(delete=False)
                Path(copy.file).unlink(missing_ok=True)

    def _copy(self, run: EarlierRun) -> Journal:
        file = Path(self._home, os.path.basename(run.file) + ".copy")
        file.write_bytes(Path(run.file).read_bytes() if exists(run.file) else run.lines)
        return Journal.read(str(file), written_as=run.file)

    def _half_restored(self, name: str) -> set[str]:
        """Return the paths of a journal that a later run may have been cut off while restoring."""
        later = (run for run in self._trail.earlier() if os.path.basename(run.file) > name)
        return {path for run in later for path in Journal.parse(run.file, run.lines).restoring}

    def _restore(self, earlier: Journal) -> None:
        self.ours |= earlier.unchanged & earlier.originals.keys()
        if earlier.originals:
            for path in earlier.unchanged:
                self._journal.record("restoring", path)
            self._journal.sync()
        earlier.restore()
        self._adopt(earlier)
        if earlier.originals:
            print(
                f"tessel: resuming, so {len(earlier.originals)} path(s) that this job used and then"
                f" overwrote go back to how it found them, such as {next(iter(earlier.originals))}",
                file=sys.stderr,
            )
        for folder in {os.path.dirname(path) for path in earlier.originals}:
            sync_path(folder)

    def _adopt(self, earlier: Journal) -> None:
        """Carry on the record of what a run created, since its own is about to go."""
        for path in filter(exists, earlier.made & earlier.unchanged):
            self._made.add(path)
            self._journal.record("made", path)
            self._journal.note_state(path)
        for path in earlier.unverified():
            self._parents.add(path)
            self._journal.record("made", path)
        self._journal.sync()


def stop_earlier_runs(runs: list[EarlierRun]) -> None:
    """Take their leases, and put back what they had set aside if their journals are in reach."""
    for run in runs:
        for lease in Journal.parse(run.file, run.lines).leases:
            revoke(lease)
        seal_dead_run(run.file, taking_over=True)
