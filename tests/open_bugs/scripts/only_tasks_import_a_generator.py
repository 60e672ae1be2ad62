#: Wrong answers
#: A task seeds the generator of a library that the script has yet to import. Later draws with no seed, in tasks or in
#: the script, do not go on from it. Import the library at the top of the script.
#: Shows: another stdout: exit status 0
"""Polars is imported only inside a function."""

from tessel import task


def sample(seed=None):
    import polars as pl

    if seed is not None:
        pl.set_random_seed(seed)
    return pl.Series(range(1000)).sample(4).to_list()


print(task(sample)(1), sample())
