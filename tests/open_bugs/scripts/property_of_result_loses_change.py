#: Wrong answers
#: A task's change to what its own use of a `cached_property` made is lost if the object is an
#: unsynced result, unless the task's code shows the change. Declare it `ReadWrite`.
#: Shows: another stdout: exit status 0
"""A library's function changes the property of an earlier task's result."""

import functools
import operator

from tessel import task


class Model:
    @functools.cached_property
    def sums(self):
        return {}


@task
def make():
    return Model()


@task
def run(model, year):
    sums = operator.attrgetter("sums")(model)
    operator.setitem(sums, year, 1.0)
    return len(sums)


model = make()
print([run(model, year) for year in range(3)])
