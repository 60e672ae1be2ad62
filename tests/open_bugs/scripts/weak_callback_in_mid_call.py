#: Wrong answers
#: A weak reference's callback changes an object that tasks write, and a call happens to collect its garbage. The change
#: is lost. Use `__del__`, or a close method.
#: Shows: another stdout: exit status 0
"""Garbage has a view of a written dict, so the call collects it, after it has taken its snapshot."""

import gc
import weakref

from tessel import ReadWrite, sync, task


@task
def step(state: ReadWrite[dict]):
    state["steps"] += 1


class Handle:
    def __init__(self):
        self.itself, self.names = self, state.keys()


def close():
    state["closed"] += 1


state = {"steps": 0, "closed": 0}
gc.set_threshold(0)
weakref.finalize(Handle(), close)
step(state)
sync(state)
gc.collect()
print(state)
