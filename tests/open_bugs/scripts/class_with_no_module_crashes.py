#: Hangs, crashes, stopped jobs and slowness
#: `id` raises `AttributeError` for an object whose class has no module. So does any task call, once the script has
#: a SymPy `Function` in a global and has applied it. Make that in the task.
#: Shows: has no attribute 'startswith'
"""SymPy's undefined functions are such classes. It passes if the class keeps its module."""

from tessel import task


class Unknown:
    __module__ = None

    def __hash__(self):
        return 0


@task
def double(x):
    return 2 * x


term = Unknown()
print(double(1), len({id(term)}))
