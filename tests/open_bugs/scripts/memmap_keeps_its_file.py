#: Wrong answers
#: In a task, an `np.memmap` has no `filename`, `offset` or `mode`. Pass them.
#: Shows: another stdout: exit status 0
"""A task finds `None` for the `filename`, `offset` and `mode` of an `np.memmap`, and its slices are plain arrays.

It passes if the task opens the mapping.
"""

from pathlib import Path

import numpy as np

import tessel


@tessel.task
def describe(records: np.memmap) -> str:
    source = Path(records.filename).name if records.filename else "memory"
    return f"{source} from byte {records.offset}, mode {records.mode}: {type(records[1:]).__name__}"


np.arange(8.0).tofile("records.bin")
print(describe(np.memmap("records.bin", float, "r", offset=16)))
