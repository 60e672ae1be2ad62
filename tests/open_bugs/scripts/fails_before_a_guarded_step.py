"""A model run fails, with nothing around it. Only the figure after it is optional."""

import contextlib

from tessel import task


@task
def run_model(years):
    raise ValueError("unstable")


@contextlib.contextmanager
def optional(step):
    try:
        yield
    except Exception:
        print("skipped the", step)


warming = run_model(100)
with optional("figure"):
    print("#" * int(warming))
print("finished")
