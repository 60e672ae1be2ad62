#: Correct scripts that are refused
#: A draw that goes on from a task's seeding, if the script had yet to import that library. The job stops, and the same
#: command then runs those tasks in the script. Import the library at the top.
#: Shows: a task seeds it, and the script then draws from it
"""Polars is imported only inside a function."""

from tessel import task


def sample(seed=None):
    import polars as pl

    if seed is not None:
        pl.set_random_seed(seed)
    return pl.Series(range(1000)).sample(4).to_list()


print(task(sample)(1), sample())
