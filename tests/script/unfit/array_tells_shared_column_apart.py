import pandas as pd

from tessel import ReadWrite, sync, task


@task
def deepen(frame: ReadWrite[pd.DataFrame]):
    frame.loc[0, "depth"] = 9


frame = pd.DataFrame({"depth": [1.0, 2.0]})
values, series = frame["depth"].values, task(lambda frame: frame["depth"])(frame)
deepen(frame)
print(sync(frame), values)
