#: Wrong answers
#: Results and written lists inside a frame's cells reach pandas as stand-ins. Sync those lists first.
#: Shows: another stdout: exit status 0
"""A frame has columns of lists. The script appends results to some, and tasks append to the others.

`to_json` writes `{"imag": ..., "real": ...}` for each result, and `{}` for each written list.
It passes with `tessel.sync([*table["means"], *table["years"]])` before that.
"""

from pathlib import Path

import pandas as pd

import tessel
from tessel import Accumulate, task


@task
def run(years: Accumulate[list], member, year):
    years.append(year)
    return 0.5 * member + year


table = pd.DataFrame({"means": [[], []], "years": [[], []]})
for member in range(2):
    for year in range(2):
        table["means"][member].append(run(table["years"][member], member, year))
table.to_json("table.json")
print(Path("table.json").read_text())
