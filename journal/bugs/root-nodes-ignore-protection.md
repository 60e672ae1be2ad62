# Nodes that ran as root wrote protected files

**Found by** a model-run test of shared clusters.

**How it showed.** A user's file of mode 444 was replaced, with status 0.

**Cause.** The refusal was left to the worker's account.

**Fix.** If the script may not write a file at or under an output, the call says so, and the task's view refuses to
open any file there whose mode forbids it.

**Test.** `tests/files/test_sharing_folders.py`, `test_nodes_that_run_as_root_meet_a_files_protection`.

**Cost.** Such calls have other fingerprints than in 0.2.0.
