#: Correct scripts that are refused
#: A task that uses partitioned Parquet is refused over a flag in PyArrow. Run the same command again.
#: Shows: the setting pyarrow
"""A task calls `to_parquet` with `partition_cols`. The job stops over a private flag of PyArrow's.

It passes with one plain file a call (`--args control`).
"""

import os
import sys

import pandas as pd

from tessel import barrier, task

CONTROL = "control" in sys.argv


@task
def save(member, is_partitioned):
    frame = pd.DataFrame({"year": [1990, 1991], "member": member})
    if is_partitioned:
        frame.to_parquet(
            "table", partition_cols=["year"], basename_template=f"{member}-{{i}}.parquet"
        )
    else:
        frame.to_parquet(f"table/{member}.parquet")


os.mkdir("table")
for member in range(3):
    save(member, not CONTROL)
barrier()
print(sorted(pd.read_parquet("table").member))
