#: Wrong answers
#: In a task, an array's `base` may differ from the script's, and a large one cannot be resized. Test `base` in the script, and use `np.resize`.
#: Shows: another stdout: exit status 0
"""In a task, `.base` and `flags.owndata` tell how an array travelled. A small view owns its data, and a large array does not.

So the usual test for a view gives the opposite answer. It passes if the script makes the test.
"""

import numpy as np

import tessel


@tessel.task
def is_view(values: np.ndarray) -> bool:
    return values.base is not None


print("a slice:", is_view(np.arange(10.0)[2:]))
print("a new array:", is_view(np.zeros(10_000)))
