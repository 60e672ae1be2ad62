#: Wrong answers
#: A set of results has another order than line by line. Sort it.
#: Shows: another stdout: exit status 0
"""Results are added to a set of floats, which is then listed.

It has another order than line by line. It passes with `float(level(k))`.
"""

from tessel import task


@task
def level(k):
    return k * 0.1


levels = set()
for k in range(40):
    levels.add(level(k))
print(sum(levels), list(levels)[:6])
