# needs torch
"""A task returns a slice of a tensor. It misses the script's later change of that tensor, with no error.

It passes with `series = series - series.mean()`.
"""

import torch

from tessel import task


@task
def window(series, start):
    return series[start : start + 3]


series = torch.arange(280.0, 288.0)
windows = [window(series, start) for start in range(3)]
series -= series.mean()
print([float(each.mean()) for each in windows])
