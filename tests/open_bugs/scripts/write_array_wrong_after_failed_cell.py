"""In IPython, a task that reads its `Write` array fails, and the next cell shows the array."""

import subprocess
import sys

CELLS = '''
import contextlib, io
from IPython.core.interactiveshell import InteractiveShell
from traitlets.config import Config

shell = InteractiveShell.instance(config=Config(HistoryManager={"enabled": False}))
shell.run_cell("""
import numpy as np, tessel
@tessel.task
def fill(out: tessel.Write):
    out[:2] = 5
    out *= 2
    raise ValueError
field = np.ones(4)
""", store_history=True)
with contextlib.redirect_stdout(io.StringIO()):
    shell.run_cell("fill(field)", store_history=True)
shell.run_cell("print(field)", store_history=True)
'''
subprocess.run([sys.executable, "-c", CELLS], check=True)
