#: Wrong answers
#: The script reads a model's state that no trial read. That is missed if it cannot be sent, and is read by the tasks' own
#: routine or lies in a library that the model needs; or if it has pointers, and an installed package reads it there.
#: `--check` finds it. Return the value from the task.
#: Shows: another stdout: exit status 0
"""A package reads a work buffer that it shares with a model, as NumPy may share a BLAS's."""

import ctypes
import importlib
import os
import subprocess
import sys
import sysconfig

from tessel import task

BUILD = f"""mkdir -p ../core ../lib ../site-packages; CC="cc -shared -fPIC -xc -"
LINK="-L../core -lcore -Wl,-rpath,$PWD/../core -I{sysconfig.get_path("include")}"
echo '#include <sys/mman.h>
int *room(void) {{ static int *b; return b = b ?: mmap(0, 9, 3, 34, -1, 0); }}' |
    $CC -o ../core/libcore.so
echo 'int *room(void); int run(int x) {{ return *room() = x; }}' | $CC -o ../lib/model.so $LINK
echo '#include <Python.h>
int *room(void);
static PyObject *look(PyObject *m, PyObject *x) {{
    return PyLong_FromLong(PyLong_AsLong(x) * *room()); }}
static PyMethodDef all[] = {{{{"look", look, METH_O}}, {{0}}}};
static PyModuleDef own = {{PyModuleDef_HEAD_INIT, "wrapper", 0, -1, all}};
PyMODINIT_FUNC PyInit_wrapper(void) {{ return PyModule_Create(&own); }}' |
    $CC -o ../site-packages/wrapper.so $LINK"""
subprocess.run(BUILD, shell=True, check=True)
sys.path.append(os.path.abspath("../site-packages"))
wrapper, model = importlib.import_module("wrapper"), ctypes.CDLL("../lib/model.so")


@task
def run(member):
    return model.run(member)


print([run(member) for member in range(1, 6)])
print(wrapper.look(1))
