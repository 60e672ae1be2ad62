import pint

from tessel import sync, task

units = pint.UnitRegistry()
units.define("year = 360 * day")


@task
def in_days(span):
    return span.to("day").magnitude


print(sync(in_days(2 * units.year)))
