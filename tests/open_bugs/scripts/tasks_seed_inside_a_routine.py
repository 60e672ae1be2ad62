#: Wrong answers
#: Tasks seed a library's generator inside one of its routines, and the script never seeds it. The script's later draws
#: do not go on from theirs. Seed it in the script before each draw there.
#: Shows: another stdout: exit status 0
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
