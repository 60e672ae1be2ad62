#: Correct scripts that are refused
#: A task that is first to use a global pint registry is refused. Pass quantities.
#: Shows: _REGISTRY.* cannot be sent
"""A task that uses `Q_ = ureg.Quantity` is refused. It passes with `Q_ = pint.Quantity`."""

import pint

from tessel import task

ureg = pint.UnitRegistry()
Q_ = ureg.Quantity


@task
def seconds(years):
    return Q_(years, "year").to("s").magnitude


print(seconds(2))
