# Outputs lost their access lists, or took the cluster's

**Found by** a model-run test of shared clusters.

**How it showed.** A rewritten file's mask became its group's rights, and a folder's default list was overridden. A
default list above the nodes' folders overrode tasks' umask.

**Cause.** Versions hold only modes, and each output was a new file with that mode.

**Fix.** `rights.py` gives an output the group and lists of the file that it replaces, or of its folder. Workers remove
the default list from their own folders.

**Test.** `tests/files/test_sharing_folders.py`, the last two tests.

**Cost.** A few system calls for each published file.
