#: Wrong answers
#: `q.unit is u.deg` is false for an astropy quantity that has come to or from a task. Use `==`.
#: Shows: same unit: False
"""It passes with `==`."""

from astropy import units

from tessel import task


@task
def angle(degrees):
    return degrees * units.deg


print("same unit:", angle(30).unit is units.deg)
