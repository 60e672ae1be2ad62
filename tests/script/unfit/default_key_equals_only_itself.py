import collections

from tessel import task


class Station:
    pass


@task
def look(table, stations):
    return [table[station] for station in stations]


table = collections.defaultdict(int)
print(look(table, [Station()]), len(table))
