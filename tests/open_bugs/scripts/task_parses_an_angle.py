#: Correct scripts that are refused
#: A task that has astropy parse an angle is refused. Run the same command again.
#: Shows: leaves .*astropy
"""A task that parses an angle's text is refused, since astropy builds that parser at its first use. 0.3.2 ran it.

It passes if the task is given numbers, with `unit="deg"`.
"""

from astropy.coordinates import SkyCoord

import tessel


@tessel.task
def galactic_latitude(ra: str, dec: str) -> float:
    return float(SkyCoord(ra, dec).galactic.b.degree)


print(tessel.sync([galactic_latitude(f"{hour}h15m", "+20d30m") for hour in (3, 9)]))
