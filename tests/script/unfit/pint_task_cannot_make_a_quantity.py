import pint

from tessel import task

ureg = pint.UnitRegistry()
Q_ = ureg.Quantity


@task
def seconds(years):
    return Q_(years, "year").to("s").magnitude


print(seconds(2))
