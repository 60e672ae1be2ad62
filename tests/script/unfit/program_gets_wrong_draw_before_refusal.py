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
