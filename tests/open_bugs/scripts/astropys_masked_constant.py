#: Hangs, crashes, stopped jobs and slowness
#: astropy's `masked` constant has another class in a task. Import it there.
#: Shows: unhashable type: 'MaskedArray'
"""astropy's constant `masked` arrives in a task as a plain `MaskedArray`, and the writer fails with a `TypeError`.

It passes if the task says `ascii.masked`.
"""

from astropy.io import ascii
from astropy.io.ascii import masked
from astropy.table import MaskedColumn, Table

import tessel


@tessel.task
def report(flux: list[float]) -> None:
    table = Table([MaskedColumn(flux, name="flux", mask=[value < 0 for value in flux])])
    ascii.write(table, format="csv", fill_values=[(masked, "missing")])


report([1.5, -1.0, 2.5])
