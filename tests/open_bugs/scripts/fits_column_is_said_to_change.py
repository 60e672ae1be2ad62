#: Correct scripts that are refused
#: A task that reads a Boolean column of a FITS table is refused as changing it. Pass a `Table`.
#: Shows: _converted
"""It passes if the task reads a column of floats."""

from astropy.io import fits
from astropy.table import Table

from tessel import task


@task
def count(catalog):
    return int(catalog["good"].sum())


Table({"flux": [1.0, 2.0], "good": [True, False]}).write("catalog.fits")
print(count(fits.getdata("catalog.fits")))
