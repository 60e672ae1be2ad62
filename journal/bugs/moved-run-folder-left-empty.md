# A run folder was moved before its task had filled it

**Found by** a model-run test of undeclared files.

**How it showed.** A loop made a folder, called a task that wrote there, and moved it with `shutil.move`. From the second
pass on the moved folder was empty, and the old one came back. With `shutil.copy` of an output, the run was refused.

**Cause.** One line makes several looks. The first waited in vain, and learnt not to. The one that needed the wait found
all tasks settled, and learnt nothing. And a task's write was not checked against moves of the folders above it.

**Fix.** A look that finds what another's needless wait has brought waits from then on. A write into a folder that the
script has moved since the call is refused.

**Test.** `each-run-folder-is-moved-after-its-call` in `tests/undeclared/cases/script.txt`.

**Left.** A folder that the script removes too early still comes back, with the task's files. To refuse that would stop
scripts whose results are right.
