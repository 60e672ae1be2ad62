#: Wrong answers
#: Code that takes an object's dict by `PyObject_GenericGetDict` or `gc.get_referents` does not find a
#: `cached_property` that only tasks have filled, and cannot empty it. Call `vars` on the object first.
#: Shows: another stdout: exit status 0
"""The script empties a property as compiled code might."""

import ctypes
import functools

from tessel import task


class Grid:
    @functools.cached_property
    def weight(self):
        return 1


@task
def run(grid):
    return grid.weight


get_dict = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.py_object, ctypes.c_void_p)(
    ("PyObject_GenericGetDict", ctypes.pythonapi)
)
grid = Grid()
first = run(grid)
get_dict(grid, None).pop("weight", None)
print(first, sorted(vars(grid)))
