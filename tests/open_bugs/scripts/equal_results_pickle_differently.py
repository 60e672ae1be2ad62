#: Wrong answers
#: Results that share a tuple have another pickle than line by line.
#: Shows: another stdout: exit status 0
"""Two results hold one tuple, and the script pickles them together."""

import pickle

from tessel import sync, task


@task
def describe(member):
    return {"member": member, "grid": ("T63", 96, 192)}


print(len(pickle.dumps(sync([describe(0), describe(1)]))))
