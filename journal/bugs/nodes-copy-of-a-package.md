# Tasks imported the cluster's copy of a package

**Found by** a model-run test of shared clusters.

**How it showed.** A working copy on the operator's `PYTHONPATH`, or the group's build of the same version, gave other
results.

**Cause.** The script's folders came last in a worker's path.

**Fix.** They come first, and the node's `PYTHONPATH` last. Packages that Tessel itself imports are still the node's.

**Test.** `tests/ambient/test_surroundings.py`

**Cost.** Nodes import from the script's environment where they can see it.
