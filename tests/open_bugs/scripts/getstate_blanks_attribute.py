#: Wrong answers
#: A task finds an attribute blank that its object's `__getstate__` blanks. Pass it separately.
#: Shows: another stdout: exit status 0
"""A task reads an attribute that is left out of its object's pickle."""

from tessel import task


class Model:
    def __init__(self):
        self.notes = ["a"]
        self.x = 0

    def __getstate__(self):
        return {**vars(self), "notes": None}


@task
def look(model):
    return model.notes


print(look(Model()))
