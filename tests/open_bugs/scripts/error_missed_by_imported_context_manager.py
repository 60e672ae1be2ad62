"""A context manager from another file catches a task's error, and the script does not use the result."""

import sys
from pathlib import Path

from tessel import task

Path("guards.py").write_text(
    "import contextlib\n@contextlib.contextmanager\ndef skipping():\n    try:\n        yield\n    except RuntimeError:\n        print('skipped')\n"
)
sys.path.insert(0, ".")
skipping = __import__("guards").skipping


@task
def run():
    raise RuntimeError("CFL limit exceeded")


with skipping():
    run()
print("done")
