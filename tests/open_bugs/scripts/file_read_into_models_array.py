#: Correct scripts that are refused
#: The script gets "Bad address" if it reads a file straight into an array that lies in a model, or sends that array to a
#: socket, while calls of the model are unsynced. Call `tessel.barrier()` first.
#: Shows: Bad address
"""The script fills a model's array from a file."""

import ctypes
import subprocess

from tessel import task

SOURCE = "int field[9]; int run(int x) { return field[0] + x; }"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "model.so"], input=SOURCE, text=True)
model = ctypes.CDLL("./model.so")
field = (ctypes.c_int * 9).in_dll(model, "field")


@task
def run(years):
    return model.run(years)


with open("/dev/zero", "rb", buffering=0) as file:
    result = run(3)
    print(file.readinto(field), result)
