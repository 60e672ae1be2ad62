"""Results that a release with wrong answers made. The user says whether they are to be taken.

Each batch of the ledger has the *answer level* of the release that wrote it. The first batch of a
higher level says what the user chose for all before it, so the question is asked once.
"""

from tessel.core.hosts import Halt
from tessel.core.ledger import ANSWER_LEVEL, Batch, Ledger, PositionalBatch
from tessel.core.resume.records import Records
from tessel.protocol.job_names import REDO, TAKE, TAKEN

#: What each level has mended in tasks' outcomes.
MENDED = {
    1: "state that a task leaves in its process or in a library, libraries' settings such as the"
    " precision of JAX and PyTorch, files' permissions and links, temporary files, and the"
    " environment of MPI and threads",
    2: "files' times, variables that tasks set, files that a library reads once, and what an"
    " object's pickle leaves out",
    3: "libraries' caches, cached properties, objects and NaNs that arguments share, and variables"
    " that programs read",
    4: "tasks that a signal stopped early, state that only some calls read in a model or a cache,"
    " old items of Write arrays, views of records, cached work arrays and draws, what tasks find"
    " in files, updates of an Accumulate, the order of sets, and libraries' objects",
}


class Levels:
    def __init__(self, records: Records, ledger: Ledger) -> None:
        self._records, self._ledger = records, ledger
        self._level = ANSWER_LEVEL  # Of the latest batch.
        self._is_legible = True  # No call can match the records of a job that began before 0.3.
        self._illegible = 0

    def load(self, batch: Batch) -> None:
        self._level = batch.level
        if batch.voids_earlier:
            self._records.void_all()
        if isinstance(batch, PositionalBatch):
            self._is_legible = False
        elif batch.level:
            self._is_legible, self._illegible = True, 0
        if self._is_legible:
            self._records.load(batch)
        else:
            self._illegible += sum(len(unit.tasks) for unit in batch.units)

    def settle(self, choice: str) -> str:
        """Do as the user chose, or stop and ask. Return what to tell them."""
        if self._level >= ANSWER_LEVEL:
            return ""
        if not (count := self._illegible or self._records.count_valid()):
            return ""
        if choice != REDO and (self._illegible or choice != TAKE):
            raise Halt(self._question(count))
        self._ledger.answer_when_durable(-1)  # No request has that number.
        if choice == TAKE:
            self._ledger.batch.notes[TAKEN] = b"1"
            return "taking an earlier release's results. A call whose form has changed runs again"
        self._records.void_all()
        self._ledger.batch.voids_earlier = True
        return f"the {count} tasks that an earlier release did are to run again"

    def _question(self, count: int) -> str:
        mended = "; ".join(text for level, text in MENDED.items() if level > self._level)
        take = f"To take its results as they are, use `tessel run --old-results {TAKE}`"
        if self._illegible:
            take = "A release before 0.3 began the job, so to keep them, finish it on your last one"
        return (
            f"an earlier release did {count} of this job's tasks, and could give wrong results with"
            f" no error. Mended since: {mended}. Nothing has been changed. {take}. To run those"
            f" tasks again, from the job's first files, use `tessel run --old-results {REDO}`."
            " TESSEL_OLD_RESULTS takes the same words"
        )
