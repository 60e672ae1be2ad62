#: Wrong answers
#: Updates of an `Accumulate` use xarray's and `decimal`'s settings as of a later line. Sync it inside the block.
#: Shows: another stdout: exit status 0
"""Calls that add to an accumulator are made under xarray's and decimal's settings.

The sums are made with the settings of the later sync. It passes with `tessel.sync(totals)` as the
last line of the block.
"""

import decimal

import xarray as xr

import tessel
from tessel import Accumulate, task


@task
def add(totals: Accumulate[dict], field, cost):
    totals["squares"] += field
    totals["cost"] += cost


totals = {"squares": 0, "cost": 0}
with xr.set_options(keep_attrs=False), decimal.localcontext(prec=4):
    for year in range(5):
        add(totals, xr.DataArray([1.0], attrs={"units": "K"}), decimal.Decimal("1.234567"))
print(totals["squares"].attrs, totals["cost"])
