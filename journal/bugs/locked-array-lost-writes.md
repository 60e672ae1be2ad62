# An array that a task unlocked lost its writes

**Found by** a model-run tester (`locked_array_loses_writes`).

**How it showed.** A task made a read-only array writeable, updated it and locked it again. The script kept the old items.

**Cause.** Each of the four places that bring an array up to date skipped a read-only one.

**Fix.** They unlock it as the task did. If NumPy forbids that, it forbade the task too.

**Cost.** None is known.

**Test.** Two cases that begin with `locked-array` in `tests/script/cases/written.txt`.
