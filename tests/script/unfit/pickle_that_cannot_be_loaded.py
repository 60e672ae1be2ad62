from decimal import Decimal

from tessel import task


class Constant(Decimal):
    def __new__(cls, value, name):
        return super().__new__(cls, value)


@task
def double(x):
    return 2 * x


print(double(Constant(3.14, "pi")))
