#: Correct scripts that are refused
#: A task writes `vars()` of a `SimpleNamespace`, at a line that has written other dicts: the script gets a
#: `SystemError`. Pass the namespace itself.
#: Shows: bad argument to internal function
"""A line passes a plain dict, and then a namespace's own."""

import types

from tessel import ReadWrite, task


@task
def bump(a: ReadWrite[dict]):
    a["x"] += 1


first = {"x": 0}
keep = [first] * 40
ns = types.SimpleNamespace(x=0)
for d in first, vars(ns):
    bump(d)
print(ns.x)
