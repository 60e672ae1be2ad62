import ctypes
import subprocess

from tessel import task

BUILD = """mkdir -p ../core ../lib
echo '#include <pthread.h>
#include <sys/mman.h>
void *start = pthread_create; static int *heat;
int add(int x) { return *(heat = heat ?: mmap(0, 4, 3, 34, -1, 0)) += x; }' |
    cc -shared -fPIC -xc - -o ../core/libcore.so
echo 'int add(int); int run(int x) { return add(x); }' |
    cc -shared -fPIC -xc - -o ../lib/model.so -L../core -lcore -Wl,-rpath,$PWD/../core"""
subprocess.run(BUILD, shell=True, check=True)
model = ctypes.CDLL("../lib/model.so")


@task
def run(years):
    return model.run(years)


print(run(3), model.run(4))
