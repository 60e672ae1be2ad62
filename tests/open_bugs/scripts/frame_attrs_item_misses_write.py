"""A list in a frame's `attrs` that the script holds by another name misses a task's write."""

import pandas as pd

import tessel


@tessel.task
def fit(frame: tessel.ReadWrite):
    frame.attrs["history"].append("fit")


frame, history = pd.DataFrame({"a": [1.0]}), []
frame.attrs["history"] = history
fit(frame)
print(frame.attrs, history)
