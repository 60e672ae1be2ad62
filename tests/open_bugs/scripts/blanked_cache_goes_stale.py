"""A model leaves its cached mean out of its pickle, and a task that steps it resets that cache."""

import numpy as np

from tessel import ReadWrite, sync, task


class Model:
    def __init__(self):
        self.field, self._mean = np.zeros(4), None

    def __getstate__(self):
        return {**self.__dict__, "_mean": None}  # No need to save what can be computed again.

    def mean(self):
        if self._mean is None:
            self._mean = float(self.field.mean())
        return self._mean


@task
def step(model: ReadWrite):
    model.field += 1
    model._mean = None


model = Model()
for year in range(3):
    step(model)
    sync(model)
    print(year, model.field, model.mean())
