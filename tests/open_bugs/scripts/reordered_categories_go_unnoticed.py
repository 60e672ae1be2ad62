#: Wrong answers
#: A task's reordering of categories in a frame that it may only read is dropped. Declare it `ReadWrite`.
#: Shows: another stdout: exit status 0
"""A task reorders a column's categories in a frame that it may only read. That is neither refused nor kept.

It passes with `df: ReadWrite[pd.DataFrame]`.
"""

import pandas as pd

from tessel import ReadWrite, task


@task
def means(df):
    df["season"] = df.season.cat.reorder_categories(["DJF", "MAM", "JJA", "SON"])
    return df.groupby("season").t.mean().tolist()


df = pd.DataFrame({"season": pd.Categorical(["DJF", "MAM", "JJA", "SON"]), "t": [1.0, 8, 17, 9]})
print(means(df))
print(df.groupby("season").t.max().tolist())
