# Copies of a write-protected folder stayed on the nodes

**Found by** a model-run test of the operator's tools.

**It showed as** disks that filled under any account but root. Each job whose tasks read a write-protected folder left a copy
for each worker, which neither `status` counted nor a restart removed.

**Cause.** `shutil.rmtree(ignore_errors=True)` cannot empty such a folder, and says nothing.

**Fix.** `wire/removal.py` has `discard_folder`, which opens up and removes what `rmtree` leaves. Workers' folders, nodes' local folders,
embedded clusters and the scratch folder of a line-by-line run all use it. A node removes older leftovers as it starts.

**Test.** `tests/runtime/test_leftovers.py`.
