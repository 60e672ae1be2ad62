#: Wrong answers
#: A program that the script starts can get a wrong random draw before the run is refused. Give each task its own generator.
#: Varies: only a sleep orders it.
#: Shows: seeds the global generator
"""Tasks seed NumPy, and the script draws a number and gives it to a program. That prints a wrong one before the refusal.

It passes, by a refusal with nothing printed, if the script prints the number itself (`--args control`).
"""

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
