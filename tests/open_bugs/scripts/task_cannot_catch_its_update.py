#: Wrong answers
#: A task's `try` does not catch an error of its update to an `Accumulate`. The job stops later. Declare it `ReadWrite`.
#: Shows: could not be broadcast
"""A task catches the error of its own `+=` and returns it, as "A member that blows up" advises.

The script prints that no member failed, and then stops with that error and the advice to catch it
inside the task. It passes with `ReadWrite`.
"""

import numpy as np

from tessel import Accumulate, ReadWrite, task


@task
def add(total: Accumulate[np.ndarray], member):
    try:
        total += np.ones(11 if member == 1 else 12)  # One member lacks a month.
    except ValueError as error:
        return error


total = np.zeros(12)
errors = [add(total, member) for member in range(3)]
print("failed:", [member for member, error in enumerate(errors) if error])
print(total.sum())
