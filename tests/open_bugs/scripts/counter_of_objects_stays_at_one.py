#: Wrong answers
#: An `Accumulate` that is keyed by your own objects keeps only each key's last update. Use names for keys.
#: Shows: another stdout: exit status 0
"""Tasks count events in an accumulator that is keyed by the script's own objects.

Each count ends as 1. It passes with `ReadWrite`, or with `station.name` as the key.
"""

from collections import Counter

from tessel import Accumulate, ReadWrite, task


class Station:
    def __init__(self, name):
        self.name = name


@task
def count_frost(frosts: Accumulate[Counter], station, year):
    frosts[station] += 1


stations, frosts = [Station("north"), Station("south")], Counter()
for year in range(3):
    for station in stations:
        count_frost(frosts, station, year)
print([(station.name, frosts[station]) for station in stations], frosts.total())
