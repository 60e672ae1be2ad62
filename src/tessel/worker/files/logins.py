"""The settings of a login or an allocation that a task may have read. See `intercept/logins.c`.

They do not count for the job as a whole, so a resume checks them for each call that did.
"""

from tessel.protocol.variables import digest_of
from tessel.trees.sights import FOLDER
from tessel.values import origin
from tessel.values.uses import Read
from tessel.worker.files.table import Table

_READ_VARIABLE = "V"


def reads(table: Table) -> list[Read]:
    events = [_READ_VARIABLE + path for path in table.paths_with(_READ_VARIABLE)]
    return [Read(b"", FOLDER, variable=pair) for pair in digests(events)]


def digests(notes: list[str]) -> list[tuple[str, bytes]]:
    """Return each setting that the names of the view's entries tell of, with its digest."""
    names = (note[2:] for note in notes if note.startswith(_READ_VARIABLE + "/"))
    return [(name, digest_of(name, origin.environment)) for name in names]
