#: Wrong answers
#: A polars frame's chunks are joined on the way to a task, so a sum's last bits differ. Call `rechunk` first.
#: Shows: another stdout: exit status 0
"""A concatenated polars frame arrives as one chunk, so a task's sum and mean differ in their last bits.

It passes with `rechunk=True` in `pl.concat`.
"""

import numpy as np
import polars as pl

import tessel


@tessel.task
def statistics(rain: pl.DataFrame) -> tuple:
    return rain["mm"].sum(), rain["mm"].mean()


years = [
    pl.DataFrame({"mm": np.random.default_rng(year).gamma(0.3, 9, 365).tolist()})
    for year in range(30)
]
print(statistics(pl.concat(years)))
