#: Hangs, crashes, stopped jobs and slowness
#: Tasks fail if astropy is imported only inside a function. Import it at the top.
#: Shows: no attribute '_set_defaults'
"""The script imports astropy inside a function. A worker that has run another task can then never import it.

It passes with `import astropy` at the top.
"""

import tessel


@tessel.task
def next_night(day: float) -> float:
    return day + 1


@tessel.task
def label(day: float) -> str:
    from astropy.time import Time

    return Time(day, format="mjd").iso


def main() -> None:
    from astropy.time import Time

    first = float(Time("2020-03-01").mjd)
    print(tessel.sync([label(next_night(first + 7 * week)) for week in range(4)]))


main()
