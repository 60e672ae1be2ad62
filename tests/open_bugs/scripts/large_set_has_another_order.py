#: Wrong answers
#: A set of over 128 objects that hash by address, or in a notebook of over 128 strings, has another order in a task. Sort it.
#: Shows: another stdout: exit status 0
"""The script pairs a task's results with the set that it gave. It passes with 128 stations."""

from tessel import sync, task


class Station:
    def __init__(self, height):
        self.height = height


@task
def heights(stations):
    return [each.height for each in stations]


stations = {Station(n) for n in range(129)}
print(sync(heights(stations)) == [each.height for each in stations])
