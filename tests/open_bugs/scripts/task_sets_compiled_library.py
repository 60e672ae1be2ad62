#: Wrong answers
#: What a task sets in an installed library's compiled code stays in its worker. Set it in the script.
#: Shows: another stdout: exit status 0
"""A task sets how Polars prints floats, and the script then prints one."""

import polars as pl

from tessel import task


@task
def summarize(values):
    pl.Config.set_float_precision(1)
    return pl.Series(values).mean()


print(summarize([1.0, 2.0]))
print(pl.Series([1.2345]))
