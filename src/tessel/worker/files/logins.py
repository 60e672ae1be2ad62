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
    names = (event[1:] for event in table.paths_with(_READ_VARIABLE))
    return [Read(b"", FOLDER, variable=(n, digest_of(n, origin.environment))) for n in names]
