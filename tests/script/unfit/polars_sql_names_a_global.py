"""A global that a task names only in the text of a query does not travel, and polars says that there is no such table.

It passes if the frame is the task's argument.
"""

import polars as pl

import tessel

gauges = pl.DataFrame({"mm": [0.0, 2.0, 1.0]})


@tessel.task
def total() -> float:
    return pl.sql("select sum(mm) from gauges").collect().item()


print(total())
