#: Hangs, crashes, stopped jobs and slowness
#: A field's mode is missed if only `__call__` uses the field. Declare the whole object.
#: Shows: changed its argument `job`
"""A field has a mode, and the task writes it by calling its object.

The task is refused for changing what it may only read. It passes with `job.__call__()`.
"""

from dataclasses import dataclass

import numpy as np

from tessel import ReadWrite, task


@dataclass
class Job:
    state: ReadWrite[np.ndarray]

    def __call__(self):
        self.state += 1


@task
def run(job: Job):
    job()


job = Job(np.zeros(2))
run(job)
print(job.state)
