#: Wrong answers
#: A task stores a row in an `Accumulate` and updates it by both names, and some updates are lost. Declare it `ReadWrite`.
#: Shows: another stdout: exit status 0
"""A task stores a new row in an accumulator, and fills it by both of its names.

What it has added by way of the accumulator is erased. It passes with `ReadWrite`.
"""

from tessel import Accumulate, ReadWrite, task


@task
def run(results: Accumulate[dict], member):
    results[member] = row = {"means": []}
    for year in range(3):
        results[member]["means"].append(0.5 * member + year)
    row["status"] = "done"


results = {}
for member in range(2):
    run(results, member)
print(results)
