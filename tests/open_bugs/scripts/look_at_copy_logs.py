#: Wrong answers
#: Passing a `CCDData` with an uncertainty to a task prints astropy's notice that it was deleted. The values are
#: right. Pass its arrays.
#: Shows: NDData object was deleted
"""It passes with no uncertainty."""

import numpy as np
from astropy import units
from astropy.nddata import CCDData, StdDevUncertainty

from tessel import task


@task
def total(frame):
    return float(frame.data.sum())


noise = StdDevUncertainty(np.ones(3))
print(total(CCDData(np.ones(3), unit=units.adu, uncertainty=noise)))
