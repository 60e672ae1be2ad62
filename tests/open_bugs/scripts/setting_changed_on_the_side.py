#: Wrong answers
#: Tasks miss a library's setting that the script changes by a call whose result it uses, unless that is named like a
#: setter. Make the change in a statement of its own.
#: Shows: another stdout: exit status 0
"""Polars's Config makes its change as it is built, and the script keeps it."""

import polars as pl

from tessel import task


@task
def show(value):
    return str(pl.Series([value]))


config = pl.Config(float_precision=1)
print(type(config).__name__, show(1.2345))
