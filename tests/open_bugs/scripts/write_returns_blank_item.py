#: Wrong answers
#: A task takes an item of a `Write` array before it fills that, and returns or prints the item afterwards: it is NaN.
#: Use `ReadWrite`.
#: Shows: (?s)another stdout.*nan
"""An item is a copy, which the fill does not reach."""

import numpy as np

from tessel import Write, task


@task
def refill(out: Write[np.ndarray], year):
    before = out[0]
    out[:] = year
    return before


@task
def refill_by_item(out: Write[np.ndarray], year):
    before = out[0]
    for cell in range(4):
        out[cell] = year + cell
    print("change", out[0] - before)


field = np.ones(4)
print(refill(field, 2))
refill_by_item(field, 3)
