#: Wrong answers
#: Tasks seed a library's own generator, such as PyTorch's or Polars's, and the script then draws from it. Seed it
#: again in the script first.
#: Shows: another stdout: exit status 0
"""Each task seeds Polars and samples, and then the script samples."""

import polars as pl

from tessel import task


@task
def sample(member):
    pl.set_random_seed(member)
    return pl.Series(range(1000)).sample(2).to_list()


pl.set_random_seed(7)
print([sample(member) for member in range(3)])
print(pl.Series(range(1000)).sample(2).to_list())
