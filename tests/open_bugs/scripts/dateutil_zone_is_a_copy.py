#: Wrong answers
#: Times that share a dateutil zone get a copy each on the way to or from a task, so their difference across a
#: change of the clocks is an hour out. Use `zoneinfo`.
#: Shows: 4343\.0
"""Python subtracts by the wall clock only if both times have one zone object. It passes with `ZoneInfo`."""

from datetime import datetime

from dateutil import tz

from tessel import task


@task
def hours(start, end):
    return (end - start).total_seconds() / 3600


zone = tz.gettz("Europe/Berlin")
print(hours(datetime(2021, 1, 1, tzinfo=zone), datetime(2021, 7, 1, tzinfo=zone)))
