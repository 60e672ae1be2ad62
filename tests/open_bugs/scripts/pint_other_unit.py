"""A registry redefines the year, and tasks get only lengths."""

import pint

from tessel import task

units = pint.UnitRegistry(on_redefinition="ignore")
units.define("year = 360 * day")


@task
def in_km(length):
    return length.to("km").magnitude


print(in_km(1500 * units.m))
