#: Hangs, crashes, stopped jobs and slowness
#: A task's pint quantity cannot be added to one of the script's own registry. Use the application registry.
#: Shows: different registries
"""A task's quantity cannot be added to the script's: ValueError, "different registries".

It passes with `pint.set_application_registry(ureg)` after the registry is made.
"""

import pint

from tessel import task

ureg = pint.UnitRegistry()


@task
def rate(depth, time):
    return depth / time


print(rate(3 * ureg.mm, 2 * ureg.day) + 1 * ureg.mm / ureg.day)
