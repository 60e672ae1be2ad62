#: Correct scripts that are refused
#: A draw from a library's generator that its import, or one of its routines in another process, has seeded. The job
#: stops, and the same command then runs those tasks in the script. Seed it wherever you draw.
#: Shows: a task seeds it, and the script then draws from it
"""A made-up library's routine seeds Polars."""

import sys
import tempfile
from pathlib import Path

import polars as pl

from tessel import task, untracked

folder = Path(untracked(tempfile.mkdtemp(dir=".."))).resolve() / "site-packages"
folder.mkdir()
(folder / "glacier.py").write_text("""
import polars
def simulate(member):
    polars.set_random_seed(member)
    return polars.Series(range(1000)).sample(4).to_list()
""")
sys.path.append(str(folder))
import glacier  # noqa: E402

print(task(lambda: glacier.simulate(1))())
print(pl.Series(range(1000)).sample(4).to_list())
