#: Correct scripts that are refused
#: A pint quantity whose registry redefines a unit.
#: Shows: its own definition of `year`
"""pint 725; needs pint. The script defines a 360-day year in its own unit registry, and a task converts a quantity."""

import pint

from tessel import sync, task

units = pint.UnitRegistry()
units.define("year = 360 * day")


@task
def in_days(span):
    return span.to("day").magnitude


print(sync(in_days(2 * units.year)))
