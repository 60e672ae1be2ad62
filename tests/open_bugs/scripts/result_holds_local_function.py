#: Hangs, crashes, stopped jobs and slowness
#: A result that holds a local function cannot be read by another task. Define it at the top.
#: Shows: LookupError: a value holds
"""A task returns a function that the script defined inside another. The task that gets that result fails with a `LookupError`.

It passes with `melt` at the top level.
"""

import tessel


@tessel.task
def apply(scheme, temperature: float) -> float:
    return scheme(temperature)


def main() -> None:
    def melt(temperature: float) -> float:
        return 3 * max(temperature, 0.0)

    @tessel.task
    def choose():
        return melt

    scheme = choose()
    print(tessel.sync([apply(scheme, temperature) for temperature in range(12)]))


main()
