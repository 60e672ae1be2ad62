#: Correct scripts that are refused
#: A written argument that holds an array of objects and a view of it.
#: Shows: an array of dtype object and a view
"""A written model holds an array of labels and a slice of it."""

import numpy as np

from tessel import ReadWrite, task


class Model:
    def __init__(self):
        self.surface = np.array(["ice", "ice", "land"], object)
        self.ocean = self.surface[:2]


@task
def melt(model: ReadWrite[Model]):
    model.surface[0] = "water"


model = Model()
melt(model)
print(model.surface, model.ocean)
