#: Wrong answers
#: An unsynced result holds a copy of any part of an argument. A task that gets both can tell them apart through a
#: library, or by changing one, reading the other and undoing the change. Sync the result first.
#: Shows: another stdout: exit status 0
"""A task changes a model's parameters for a moment, and reads them by their other name."""

from tessel import ReadWrite, task


@task
def build(params):
    return {"params": params}


@task
def sensitivity(model: ReadWrite[dict], params):
    model["params"]["k"] += 1
    seen = params["k"]
    model["params"]["k"] -= 1
    return seen


params = {"k": 1}
print(sensitivity(build(params), params))
