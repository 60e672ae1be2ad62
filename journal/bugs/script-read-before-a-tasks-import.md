# The script read a variable before a task's import had set it

**Found by** a model-run tester (`variable_set_by_import`).

**How it showed.** The job stopped.

**Cause.** Only the start of a program waited for a line's first call.

**Fix.** The user's own read waits too, if that call's code imports a library that the script has not. Other readers fall under `variable_set_unforeseen`.

**Cost.** Such a read waits for all earlier calls, once for each such line.

**Test.** `script-reads-before-a-tasks-import-has-ended`.
