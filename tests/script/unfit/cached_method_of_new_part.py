import functools

from tessel import ReadWrite, sync, task


class Layer:
    def __init__(self, depth):
        self.depth, self.heat = depth, 0

    @functools.cache  # noqa: B019
    def weight(self):
        return 1 / self.depth


@task
def step(layers: ReadWrite, at):
    layers[at].heat += layers[at].weight()


layers = [Layer(1), Layer(2)]
for at in 0, 1:
    step(layers, at)
print([layer.heat for layer in sync(layers)])
