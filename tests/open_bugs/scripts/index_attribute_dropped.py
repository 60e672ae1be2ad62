"""The script notes a calendar on a pandas Index, and a task reads the note."""

import pandas as pd

from tessel import task


@task
def calendar(years):
    return getattr(years, "calendar", "standard")


years = pd.Index([1990, 1991])
years.calendar = "360_day"
print(calendar(years))
