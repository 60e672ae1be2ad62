#: Correct scripts that are refused
#: A task that gets an unsynced result and a part of it, and copies both at once.
#: Shows: gets both and tests for identity
"""A task gets a result and the part that it shares, and copies both at once."""

import copy

from tessel import sync, task


@task
def build(p):
    return {"params": p}


@task
def same1(model, p):
    return model["params"] is p


@task
def size(model, p):
    both = [model, p]
    m, q = copy.deepcopy(both)
    q["k"] = 2
    return m["params"]["k"]


p = {"k": 1}
print(sync(size(build(p), p)))
