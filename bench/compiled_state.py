"""What it costs to give each task a compiled model as it was loaded.

    tessel run [--cluster DIR] bench/compiled_state.py MODEL [TASKS [MILLISECONDS]]

Every model is a correct one. They differ in what a worker must do after each task.
"""

import ctypes
import subprocess
import sys
import time

import tessel

MODELS = {
    "variable": "static int heat; int run(int m) { return heat = m; }",
    "allocating": """
        static int *heat;
        int run(int m) { return *(heat = heat ?: malloc(80000)) = m; }""",
    "heap": """
        static int *heat;
        __attribute__((constructor)) static void load(void) { heat = malloc(80000); }
        int run(int m) { return *heat = m; }""",
}
name, count, pause = [*sys.argv[1:], *["", "1000", "0"][len(sys.argv) - 1 :]]
source = f"#include <stdlib.h>\n{MODELS[name]}".encode()
subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", "model.so"], input=source, check=True)
model = ctypes.CDLL("./model.so")


@tessel.task
def member(number):
    time.sleep(float(pause) / 1000)
    return model.run(number)


tessel.sync([member(number) for number in range(1, 20)])
numbers, began = list(range(20, 20 + int(count))), time.perf_counter()
assert tessel.sync([member(number) for number in numbers]) == numbers
print(f"{name}: {(time.perf_counter() - began) / int(count) * 1000:.2f} ms a task")
