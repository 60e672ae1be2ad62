#: Wrong answers
#: A frame or series in a result has a copy of a column that it shares with an argument, so their addresses differ as
#: numbers, as from `ctypes` or `id`. `--check` finds that. Compare values.
#: Shows: another stdout: exit status 0
"""It takes the addresses of a column and of a result. With any argument, it only reads there."""

import ctypes
import sys

import pandas as pd

from tessel import sync, task

frame = pd.DataFrame({"depth": [1.0, 2.0]})
series = sync(task(lambda frame: frame["depth"])(frame))
addresses = [each.values.ctypes.data for each in (frame["depth"], series)]
firsts = [ctypes.c_double.from_address(each).value for each in addresses]
print(len(set(firsts if sys.argv[1:] else addresses)))
