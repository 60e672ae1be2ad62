#: Wrong answers
#: An update of a part of an `Accumulate` raises, as for a missing key. The run stops at that call, but the rest of the
#: task has run, and its files and output appear. Declare it `ReadWrite`.
#: Shows: another files
"""A task's update of a dict of sums raises, and the task then writes a marker."""

from pathlib import Path

from tessel import Accumulate, WriteFile, task


@task
def add(totals: Accumulate[dict], name, marker: WriteFile):
    totals[name] += 1
    Path(marker).write_text("added")


add({"tas": 0}, "psl", "psl.done")  # fails here
