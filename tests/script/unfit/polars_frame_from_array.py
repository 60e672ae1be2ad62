import numpy as np
import polars as pl

import tessel


@tessel.task
def total(table: pl.DataFrame) -> float:
    return table["rain"].sum()


readings = np.array([[0.5, 11.0], [2.0, 9.5], [0.0, 14.0]])
print(total(pl.DataFrame(readings, schema=["rain", "temperature"], orient="row")))
