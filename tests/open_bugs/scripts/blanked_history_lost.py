"""A model leaves its history out of its pickle, and a task steps it."""

from tessel import ReadWrite, sync, task


class Model:
    def __init__(self):
        self.year, self.history = 0, []

    def __getstate__(self):
        return vars(self) | {"history": []}


@task
def step(model: ReadWrite[Model]):
    model.year += 1


model = Model()
for _ in range(3):
    step(model)
    sync(model)
    model.history.append(model.year)
print(model.history)
