"""The ledger's record of the trials that have passed, so that no later run repeats one.

A verdict is a digest of all that its trial has shown, and takes eight bytes. They go to the ledger
in batches, and nothing waits for that: one that is lost only costs a trial.
"""

import functools
from array import array

from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

from tessel.client.link import Link
from tessel.values import residue
from tessel.values.residue import Left, State

_NOTE = "residue.passed "


def verdict_on(left: Left, truth: State) -> int:
    """Return the name of this: from the true state, the call makes and leaves what it has."""
    states = (sorted((v, e.digest) for v, e in each.items()) for each in (truth, left.changes))
    return xxh3_64_intdigest(residue.encode((left.code, left.call, left.outputs, *states)))


class Verdicts:
    def __init__(self, link: Link) -> None:
        self._link, self._unsent = link, array("Q")

    def __contains__(self, verdict: int) -> bool:
        """Whether an earlier run has recorded it."""
        return verdict in self._earlier

    def add(self, verdict: int) -> None:
        self._unsent.append(verdict)

    def send(self) -> None:
        if self._unsent:
            data, self._unsent = self._unsent.tobytes(), array("Q")
            self._link.note_in_passing(_NOTE + xxh3_64_hexdigest(data), data)

    @functools.cached_property
    def _earlier(self) -> set[int]:
        notes = self._link.ready().notes
        return set(array("Q", b"".join(notes[key] for key in notes if key.startswith(_NOTE))))
