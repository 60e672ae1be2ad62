#: Correct scripts that are refused
#: Tasks seed a global generator, and the script draws from it for a program. Give each task its own generator.
#: Varies: only a sleep orders it.
#: Shows: seeds the global generator
"""Tasks seed NumPy, and the script draws a number and gives it to a program. It is refused before that starts."""

import subprocess
import sys
import time

import numpy as np

from tessel import sync, task


@task
def member(n):
    np.random.seed(n)
    time.sleep(0.5)
    return np.random.rand()


results = [member(n) for n in range(3)]
drawn = np.random.rand()
if sys.argv[1:]:
    print(drawn)
else:
    subprocess.run(["echo", str(drawn)], check=True)
print(sync(results))
