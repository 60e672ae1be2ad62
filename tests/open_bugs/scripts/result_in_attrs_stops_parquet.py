#: Hangs, crashes, stopped jobs and slowness
#: `to_parquet` fails if a frame's `attrs` hold a result. Sync it first.
#: Shows: not JSON serializable
"""The script keeps a result in a frame's `attrs`, and saves the frame.

It stops with "Object of type float is not JSON serializable". It passes with `float(mean(table))`.
"""

import io

import pandas as pd

from tessel import task


@task
def mean(table):
    return float(table["tas"].mean())


table, file = pd.DataFrame({"tas": [287.0, 289.0]}), io.BytesIO()
table.attrs["mean"] = mean(table)
table.to_parquet(file)
print(pd.read_parquet(file).attrs)
