#: Wrong answers
#: A `ctypes` array has another class in a task, so `isinstance` is false. Test its `_type_`.
#: Shows: another stdout: exit status 0
"""A `ctypes` array arrives with a new class, which is not `c_double * 3`.

It passes with `Vector = ctypes.c_double * 3` as a global, used in both places.
"""

import ctypes

import tessel


@tessel.task
def is_vector(value: object) -> bool:
    return isinstance(value, ctypes.c_double * 3)


print(is_vector((ctypes.c_double * 3)(1, 2, 3)))
