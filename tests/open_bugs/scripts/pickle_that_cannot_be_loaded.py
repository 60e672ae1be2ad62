#: Correct scripts that are refused
#: An argument or global whose pickle cannot be loaded, such as mpmath's matrices and constants: the task fails
#: with that error. Make it in the task.
#: Shows: missing 1 required positional argument
"""Its `__new__` needs an argument, as that of `mpmath.pi` does."""

from decimal import Decimal

from tessel import task


class Constant(Decimal):
    def __new__(cls, value, name):
        return super().__new__(cls, value)


@task
def double(x):
    return 2 * x


print(double(Constant(3.14, "pi")))
