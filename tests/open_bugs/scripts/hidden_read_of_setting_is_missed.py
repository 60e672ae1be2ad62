#: Wrong answers
#: A task's routine changes a library's setting on the side, and the script reads it only in compiled code or by a computed name. A
#: rare call's read is missed too, if it began before the change was known or also makes one. Make the change in the script.
#: Shows: another stdout: exit status 0
"""0.4.0 refused this, and every lazy start with it. See journal/changes-on-the-side.md."""

import importlib
import sys
from pathlib import Path

from tessel import task

SOURCE = """class Run:
    _drag = 0
    def fit(self, drag):
        Run._drag = drag
def option(name):
    return getattr(Run, "_" + name)
"""
(site := Path("../site-packages").resolve()).mkdir(exist_ok=True)
(site / "shelf.py").write_text(SOURCE)
sys.path.append(str(site))
shelf = importlib.import_module("shelf")

print(task(lambda run: run.fit(2))(shelf.Run()))
print(shelf.option("drag"))
