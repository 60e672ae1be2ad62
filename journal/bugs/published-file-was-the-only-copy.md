# A published file was a done output's only copy

**Found by** a model-run test of the core. It never reached a release.

**How it showed.** A script added a note to each of its finished 2 MB outputs, and failed once. No node failed. The resume
stopped, and the next ran all the done tasks again, with other bytes.

**Cause.** Past an allowance, the nodes freed published files and relied on the user's. That is one copy, and anyone may change it.

**Fix.** That is taken out of `master/loans.py`. The user's file stands for a version only if the stores already lack it. Taking
a copy back before the script changes the file was not chosen: it would not cover the user, other programs or a lost disk.

**Cost.** As in 0.2.0, a job's outputs must fit on the nodes, twice, or it stops until there is room.

**Test.** `test_published_files_stay_on_the_nodes_whatever_becomes_of_them`, in `tests/files/test_large_files.py`. It replaces
one that required the stores to be freed.
