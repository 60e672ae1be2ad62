# A dataset that was still open at a stop was updated twice

**Found by** a model-run test of clients and connectors.

**How it showed.** The script opened an old netCDF or HDF5 file to update it, with no `with`, and a task's error or Ctrl-C
stopped it. The resume applied the updates again. After `kill -9` it was right.

**Cause.** The journal was sealed before Python's exit closed the file. That last write then looked like the user's edit,
which a resume respects.

**Fix.** If the process still has a file with a kept original open for writing, it only puts back what was set aside. The
shell that watches it notes the states once it has gone, as after a kill (`Log.end_with_process`).

**Test.** `tests/resume/test_unsealed_changes.py`.

**Cost.** If that shell is killed in the same instant, the resume stops and says which original to move back.

**Rejected.** Marking the file as "changing" needs no shell, but would undo a real edit that the user made after the stop.
