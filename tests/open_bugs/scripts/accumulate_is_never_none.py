#: Wrong answers
#: `is None`, `type` and `match` on a part of an `Accumulate` see a stand-in. Declare it `ReadWrite`.
#: Shows: another stdout: exit status 0
"""A task asks whether an entry of its accumulator `is None`, and then stores it.

That is a look, and is not refused: the stand-in is never None, so the first year of drought is lost.
It passes with `ReadWrite`.
"""

from tessel import Accumulate, ReadWrite, task


@task
def note_drought(droughts: Accumulate[dict], year):
    first = droughts["first"]
    droughts["first"] = year if first is None else first
    droughts["count"] += 1


droughts = {"first": None, "count": 0}
for year in (1976, 2003):
    note_drought(droughts, year)
print(droughts)
