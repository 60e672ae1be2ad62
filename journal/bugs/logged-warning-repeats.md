# With `logging.captureWarnings`, each task logs a warning that line by line is logged once

**Found by** a model-run test of the clients.

**Cause.** Python remembers shown warnings in each process, and tasks do not share that memory.

**Why repeats are not dropped in the script.** Python forgets them whenever the filters change, as in any
`catch_warnings`. Four tasks that call pandas' `describe` and then warn log four lines, line by line and under Tessel.
That was run. Their records are the same as those of the tasks that should log one, so dropping repeats would lose lines.

**Fix.** While warnings go to the log, each task tells what it shows and when it changes the filters, and the script
notes its own changes before each call (`ambient/logged_warnings.py`). The script hides a warning that was shown since the
last change. A change by an import counts for the first task that makes it. A worker forgets its warnings after each task.

**Test.** `tests/ambient/cases/logged_warnings.txt`.

**Left.** A handler for standard error, which passes straight through; a warning that the script and a task both raise from
one line; and one with `stacklevel` pointing at the task's caller.

**Cost.** In such a script, a task's first change of filters walks its stack.
