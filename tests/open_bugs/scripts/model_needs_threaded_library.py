#: Wrong answers
#: State is forgotten in a library that a model needs from a folder other than its own or the script's,
#: if that library can start threads without OpenMP, or an installed package needs it too. Load it by name first.
#: Shows: another stdout: exit status 0
"""A model keeps its state in a library that lies elsewhere."""

import ctypes
import subprocess

from tessel import task

BUILD = """mkdir ../core ../lib
echo '#include <pthread.h>
void *start = pthread_create; static int heat; int add(int x) { return heat += x; }' |
    cc -shared -fPIC -xc - -o ../core/libcore.so
echo 'int add(int); int run(int x) { return add(x); }' |
    cc -shared -fPIC -xc - -o ../lib/model.so -L../core -lcore -Wl,-rpath,$PWD/../core"""
subprocess.run(BUILD, shell=True, check=True)
model = ctypes.CDLL("../lib/model.so")


@task
def run(years):
    return model.run(years)


print([run(years) for years in range(1, 9)])
