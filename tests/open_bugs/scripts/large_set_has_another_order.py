#: Wrong answers
#: A set of over 128 objects that a task writes or returns changes its order. Sort it.
#: Shows: another stdout: exit status 0
"""A task returns a set, and a list in that set's order. It passes with 128 stations."""

from tessel import sync, task


class Station:
    def __init__(self, height):
        self.height = height


@task
def survey():
    stations = {Station(n) for n in range(129)}
    return stations, [each.height for each in stations]


stations, heights = sync(survey())
print(heights == [each.height for each in stations])
