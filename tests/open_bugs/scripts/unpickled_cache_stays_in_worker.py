#: Wrong answers
#: A task fills an attribute of a read argument that your `__getstate__` leaves out: it sets one that was `None` or
#: `False`, or adds to a dict. That passes for a cache, and stays in the worker. Declare the argument `ReadWrite`.
#: Shows: another stdout: exit status 0
"""The script looks at a cache that only a task has filled."""

from tessel import task


class Model:
    def __init__(self):
        self.solved = {}

    def __getstate__(self):
        return {"solved": {}}


@task
def solve(model, year):
    return model.solved.setdefault(year, 2 * year)


model = Model()
print(solve(model, 1), len(model.solved))
