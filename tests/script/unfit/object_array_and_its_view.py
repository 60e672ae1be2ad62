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
