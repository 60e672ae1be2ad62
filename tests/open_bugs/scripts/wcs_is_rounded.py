#: Wrong answers
#: An astropy `WCS` is rounded to 14 digits on the way to or from a task, and its CD matrix becomes a PC one. So
#: positions differ in their last digits. Pass the header, and make it in the task.
#: Shows: 150\.14285714286\b
"""It passes with a reference point of few digits."""

from astropy.wcs import WCS

from tessel import task


@task
def position(wcs):
    return wcs.wcs_pix2world([[0, 0]], 1).tolist()


wcs = WCS(naxis=2)
wcs.wcs.crval = [150 + 1 / 7, 2.5]
print(position(wcs))
