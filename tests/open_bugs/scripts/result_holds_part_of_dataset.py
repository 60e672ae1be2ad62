#: Wrong answers
#: A result holds only a copy of an argument's pandas index, xarray variable, `attrs` or `encoding`, even after a sync.
#: A change to one, as of a name or an attribute, misses the other. Return a copy. A view that a sync brings back may
#: also be an earlier view of the same items, which shows in `is`.
#: Shows: another stdout: exit status 0
"""A task returns a dataset's attributes, and the script changes them by that name."""

import xarray as xr

from tessel import sync, task


@task
def describe(data):
    return {"attrs": data.attrs}


data = xr.Dataset(attrs={"units": "K"})
sync(describe(data))["attrs"]["units"] = "C"
print(data.attrs)
