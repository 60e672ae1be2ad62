#: Correct scripts that are refused
#: A task gets a signal whose handler in the script is a library's method, closure or compiled code. Set it in the task.
#: Shows: cannot run in a worker
"""A made-up library turns a signal into an exception."""

import sys
import tempfile
from pathlib import Path

from tessel import task, untracked

folder = Path(untracked(tempfile.mkdtemp(dir=".."))).resolve() / "site-packages"
folder.mkdir()
(folder / "glacier.py").write_text("""
import signal
def _stop(*_):
    raise InterruptedError
def start(x):
    signal.signal(signal.SIGURG, lambda *_: _stop(x))
    return x
def flow():
    try:
        signal.raise_signal(signal.SIGURG)
    except InterruptedError:
        return "stopped"
""")
sys.path.append(str(folder))
import glacier  # noqa: E402

print(glacier.start(2.0), task(lambda: glacier.flow())())
