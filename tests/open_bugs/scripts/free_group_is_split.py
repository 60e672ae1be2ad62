#: Hangs, crashes, stopped jobs and slowness
#: Elements of one SymPy free group reach a task as those of several, so their product raises. Make the group in the task.
#: Shows: only FreeGroup elements of same FreeGroup
# needs sympy
from sympy.combinatorics import free_group

from tessel import task

_, first, second = free_group("a b")
print(task(lambda first, second: first * second)(first, second))
