#: Wrong answers
#: A change is forgotten that is only to a thread-local variable of a model's other threads, or of
#: an extension module.
#: Shows: another stdout: exit status 0
"""An OpenMP model keeps a sum in its second thread."""

import ctypes
import subprocess

from tessel import task

SOURCE = """int omp_get_thread_num(void); static __thread int heat;
int run(int x) { int seen;
#pragma omp parallel num_threads(2)
if (omp_get_thread_num()) seen = heat += x;
return seen; }"""
subprocess.run(
    ["cc", "-shared", "-fPIC", "-fopenmp", "-xc", "-", "-o", "model.so"], input=SOURCE, text=True
)
model = ctypes.CDLL("./model.so")


@task
def run(years):
    return model.run(years)


print([run(years) for years in range(1, 9)])
