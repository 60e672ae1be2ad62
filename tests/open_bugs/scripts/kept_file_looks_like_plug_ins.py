#: Wrong answers
#: A library keeps a file whose path you pass it, and imports a module as it first does so. If that file
#: then changes, later tasks get the new content, and not the kept one. Give each content its own name.
#: Shows: another stdout: exit status 0
"""PIL's first `open` looks the same, and keeps nothing."""

import sys
from pathlib import Path

from tessel import task

LIBRARY = """
found = None
def load(path):
    global found
    found = found or open(path).read()
    import colorsys
    return found
"""
(folder := Path("site-packages").absolute()).mkdir()
(folder / "units.py").write_text(LIBRARY)
sys.path.append(str(folder))


@task
def member():
    import units

    return units.load("table")


for text in "old", "new":
    Path("table").write_text(text)
    print(member())
