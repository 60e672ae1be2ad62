from tessel import task


def sample(seed=None):
    import polars as pl

    if seed is not None:
        pl.set_random_seed(seed)
    return pl.Series(range(1000)).sample(4).to_list()


print(task(sample)(1), sample())
