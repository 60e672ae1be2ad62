#: Wrong answers
#: Tasks miss a Fortran unit above 99 that the script has opened, if that changed nothing else in
#: the model.
#: Shows: another stdout: exit status 0
"""The script has a model open unit 150."""

import ctypes
import subprocess

from tessel import task

SOURCE = """subroutine attach() bind(c)
open(150, status="scratch")
end
integer function run(unit) bind(c)
integer, value :: unit
logical :: is_open
inquire(unit, opened=is_open)
run = merge(1, 0, is_open)
end"""
subprocess.run(
    ["gfortran", "-shared", "-fPIC", "-ffree-form", "-xf95", "-", "-o", "model.so"],
    input=SOURCE,
    text=True,
)
model = ctypes.CDLL("./model.so")


@task
def run(unit):
    return model.run(unit)


model.attach()
print(run(150))
