#: Wrong answers
#: A pint quantity loses its registry's system and format in a task. Pass magnitudes.
#: Shows: another stdout: exit status 0
"""A quantity arrives in pint's default registry, so it loses its own system of units and its format.

It passes with `pint.set_application_registry(ureg)` after the registry is made.
"""

import pint

from tessel import task

ureg = pint.UnitRegistry(system="cgs")


@task
def speed(distance, time):
    return (distance / time).to_base_units().magnitude


@task
def daily(rain):
    return rain.to("mm/day")


print(speed(3 * ureg.m, 2 * ureg.s))
ureg.formatter.default_format = ".2f~P"
print(daily(1.0 * ureg("m/year")))
