# A run folder was moved before its task had filled it

**Found by** a model-run test of undeclared files.

**How it showed.** A loop made a folder, called a task that wrote there, and moved it with `shutil.move`. From the second
pass on the moved folder was empty, and the old one came back. With `shutil.copy` of an output, the run was refused.

**Cause.** One line makes several looks. The first waited in vain, and learnt not to. The one that needed the wait found
all tasks settled, and learnt nothing. And a task's write was not checked against moves of the folders above it.

**Fix.** A look that finds what another's needless wait has brought waits from then on. A write into a folder that the
script has moved since the call is refused. And moving or removing an empty folder always waits for tasks that seem to
write undeclared files. `rmtree` does not: a loop with an unused `TemporaryDirectory` then ran a call at a time.

**Test.** `each-run-folder-is-moved-after-its-call` and `run-folders-are-removed-if-empty` in `tests/undeclared/cases/script.txt`.

**Left.** A folder comes back, with the task's files, if `rmtree` removes it too early: if the first
pass's task wrote nothing there. To refuse that would stop scripts whose results are right.
