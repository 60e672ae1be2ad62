"""The unfinished jobs of a batch array's other tasks, and any that stopped ahead of its tasks.

An array may also be a chain of restarts, in which each task is meant to resume the last. Then a
task would update a file that holds half of another's updates.
"""

from functools import cached_property

from tessel import undo
from tessel.client.link import JobStopped
from tessel.paths.hooks import unwatched
from tessel.paths.names import is_within, shown
from tessel.paths.transaction import Transaction
from tessel.protocol.job_names import without_index
from tessel.undo.choices import AS_THEY_ARE
from tessel.undo.neighbours import advice_on

_FOR_ARRAYS = (
    "If each task of the array is to resume the last, give them one name with --job. " + AS_THEY_ARE
)


class Siblings:
    def __init__(self, transaction: Transaction) -> None:
        self._job, self._keeps = transaction.job, transaction.run.keeps

    def before_update(self, path: str) -> None:
        if other := next((t for each, t in self._updated.items() if is_within(each, path)), None):
            advice = advice_on(other) if without_index(other) == other else _FOR_ARRAYS
            raise JobStopped(
                f"this run would update {shown(path)}, as the unfinished job {other!r} has."
                f" {advice}"
            )

    @cached_property
    def _updated(self) -> dict[str, str]:
        if self._keeps:
            return {}
        is_array = (command := without_index(self._job.title)) != self._job.title
        with unwatched:
            return undo.updated_by(
                self._job, lambda title: is_array and without_index(title) == command
            )
