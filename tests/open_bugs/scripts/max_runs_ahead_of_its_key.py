#: Wrong answers
#: `max` makes all of a generator's calls before its first `key`, which then sees the last state. Sync in the generator.
#: Shows: another stdout: exit status 0
"""`max` takes results from a generator, and its key reads the state that those calls write.

Every call is made before the first key, so all keys see the last state. It passes with
`tessel.sync(step(...))` in the generator.
"""

import numpy as np

import tessel
from tessel import ReadWrite, task


@task
def step(state: ReadWrite[np.ndarray], year, forcing):
    state += forcing
    return f"year {year}"


state, forcings = np.zeros(2), {2001: 1.0, 2002: 2.0, 2003: -4.0}
years = (step(state, year, forcings[year]) for year in forcings)
print("warmest:", max(years, key=lambda year: state.mean()))
