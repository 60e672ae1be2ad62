#: Wrong answers
#: What a cached function prints is repeated by each worker past its first 32 entries, or 4,096 if
#: the function itself prints or logs.
#: Shows: another stdout: exit status 0
"""A cached function prints through another, for 40 keys."""

import functools
import time

from tessel import task


def say(text):
    print(text)


@functools.cache
def station(number):
    say(f"loading {number}")
    return number


@task
def run(member):
    time.sleep(0.3)
    return member + sum(station(number) for number in range(40))


print([run(member) for member in range(8)])
