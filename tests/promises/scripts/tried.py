"""An ensemble whose library keeps its first grid: `tried.py NAME depends|independent`.

A trial of the second call takes NAME as its process's, and stays until it has been harmed.
"""

import ctypes
import os
import sys
import time
from pathlib import Path

from tessel import WriteFile, task, untracked

sys.path.append(str(Path(__file__).with_name("site-packages")))
import mesh

NAME, DEPENDS = sys.argv[1].encode(), sys.argv[2] == "depends"
HARMED = untracked(Path(__file__).with_name("harmed"))


@task
def member(number, path: WriteFile):
    if number == 2 and os.path.samestat(os.fstat(2), os.stat(os.devnull)):
        ctypes.CDLL(None).prctl(15, NAME)
        while not HARMED.exists():
            time.sleep(0.02)
    Path(path).write_text(f"{mesh.grid(number if DEPENDS else 1) + number}\n")
    return mesh.grid(number if DEPENDS else 1)


print([member(number, f"member{number}.txt") for number in range(1, 9)])
