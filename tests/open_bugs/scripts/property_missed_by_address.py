#: Wrong answers
#: Code that reaches an object's dict by a bare address or by its memory, and does not ask Python for it, misses a `cached_property`
#: that only tasks have filled. `--check` finds it. Call `vars` on the object first.
#: Shows: another stdout: exit status 0
"""The script reads the size of an object's dict from its memory."""

import ctypes
import functools

from tessel import task


class Grid:
    @functools.cached_property
    def weight(self):
        return 1


grid = Grid()
size = ctypes.c_ssize_t.from_address(id(vars(grid)) + object.__basicsize__)
weight = task(lambda grid: grid.weight)(grid)
print(size.value, weight)
