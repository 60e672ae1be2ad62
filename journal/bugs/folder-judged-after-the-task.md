# A task's folders were judged by the disk as it was after the task

**Found by** CI, in one run of `tests/undeclared/test_random.py::test_right_or_refused[5]`.

**How it showed.** An earlier task removed `d/e`. A later one wrote `d/e/b`, which fails line by line, and
succeeded. The run printed another answer, with status 0.

**Cause.** The worker noted what a task found at each path, but not at the folders on the way. It looked at those
when the task had ended. If the removal reached the disk between the write and that look, the report said that the folder
was missing, as it should have been, or that the task had made it. A folder that came after a failed write was
mistaken the other way. And a path that was missing at the first look and there at the second counted only as missing.

**Fix.** The view notes every kind of thing that the task meets at each step of a path: a folder, something else or
nothing. The report is built from those notes. A path with more than one kind is unsteady, and the task runs again.
A special case for tasks that had failed for want of a folder is gone.

**Test.** `tests/undeclared/test_changing_disk.py` stages each order with signals. Three of its four cases fail without the fix.

**Cost.** One more table update for each path that a task uses.

**The first fix broke something.** A model-run test of it had a task wait for another program's marker to come and go. The task ran
again, and hung. A path that changed is now stale only if the script or a task changed it; the last test of that file shows it.
