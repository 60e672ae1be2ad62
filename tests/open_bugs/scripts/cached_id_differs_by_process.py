#: Wrong answers
#: A function under `functools.cache` draws an id, a seed, a single field or a library's object, and tasks call it first. Each worker, and the script, then
#: has a value of its own. If it draws an array or a lone float, the run is refused. Call the function in the script before the first task.
#: Shows: another stdout: exit status 0
"""Nothing tells such a value from a handle, which may differ between processes."""

import functools
import uuid

from tessel import task


@functools.cache
def run_id():
    return uuid.uuid4().hex


@task
def label(member):
    return f"{run_id()}-{member}"


print(label(1) == f"{run_id()}-1")
