import functools

from tessel import task

SCALE = 1


@functools.cache
def level(number):
    return number * SCALE


@task
def run(first):
    return sum(map(level, range(first, 40)))


before = run(0)
SCALE = 2
print(before, run(39))
