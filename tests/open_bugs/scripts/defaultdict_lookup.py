"""Tasks look up factors in a defaultdict, which the script never lists."""

from collections import defaultdict

from tessel import task

FACTOR = defaultdict(lambda: 1.0, ch4=28.0)


@task
def warming(gas, tonnes):
    return FACTOR[gas] * tonnes


print([warming(gas, 2) for gas in ("ch4", "co2")])
