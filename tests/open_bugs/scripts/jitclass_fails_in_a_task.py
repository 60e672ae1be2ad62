#: Hangs, crashes, stopped jobs and slowness
#: A task that makes an instance of your Numba `jitclass` raises a `TypingError`. Define the class in the task.
#: Shows: __numba_cls_
# needs numba
import numba
from numba.experimental import jitclass

from tessel import task


@jitclass([("speed", numba.float64)])
class Particle:
    def __init__(self):
        self.speed = 1


print(task(lambda: Particle().speed)())
