import functools

from tessel import task


@functools.cache
def total(n):
    print("level", n)
    return n + total(n - 1) if n else 0


@task
def run(n):
    return total(n)


print(run(2), run(3))
