# A removed run folder came back, and a protected one stopped the job

**Found by** a model-run test of undeclared files.

**How it showed.** The script made a folder for each call and removed it afterwards. If the first task wrote nothing there, later
tasks' files brought their folders back. With `chmod` in place of the removal, the files could not be written.

**Cause.** A line that had waited once in vain did not wait again, and `chmod` never waited.

**Fix.** `rmtree`, `rm -r` and a `chmod` that takes the owner's right to write always wait for the calls that may write in the folder:
those whose code writes, and that were given the folder, or a path in or above it, with no mode. If this run has changed the folder, so
do all that write and declare no output.

**Test.** The `a-run-folder-*` cases of `tests/undeclared/cases/script.txt`.

**Cost.** Such a loop runs a call at a time. A declared folder, or a `TemporaryDirectory`, does not wait.

**Since.** A task that declares an output is waited for too, if a path or an f-string in its code has the folder's name, or the part of it before a number.
Test: `script-removes-a-folder-that-a-task-names-itself`. Such a loop runs a call at a time. A name that comes from elsewhere is still refused.
