#: Wrong answers
#: A call reads what an earlier one left in a compiled model, though no [trial](compiled-models.md#a-model-that-keeps-state)
#: did. To find that would double every ensemble's cost. `--check` finds it. Set everything up in each call.
#: Shows: another stdout: exit status 0
"""A model reads its last call's argument in only one call, after its first calls' trials."""

import ctypes
import subprocess

from tessel import task

SOURCE = "static int last; int run(int m) { int seen = m == 9 ? last : 0; last = m; return seen; }"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "model.so"], input=SOURCE, text=True)
model = ctypes.CDLL("./model.so")


@task
def run(member):
    return model.run(member)


print([run(member) for member in range(1, 12)])
