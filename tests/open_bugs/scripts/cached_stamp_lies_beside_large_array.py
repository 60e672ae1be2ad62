#: Wrong answers
#: Tasks are the first to call a cached function whose value holds a time or an id beside other data, and is in an `lru_cache` or
#: has over 64 kB. Each process then has a time or id of its own. Call the function in the script before the first task.
#: Shows: another stdout: exit status 0
"""To compare such values made every loader that times itself serial."""

import datetime
import functools

import numpy as np

from tessel import task

field = functools.cache(lambda: (np.zeros(10**5), datetime.datetime.now()))
print(task(lambda: field()[1])() == field()[1])
