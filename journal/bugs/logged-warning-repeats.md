# With `logging.captureWarnings`, each task logs a warning that line by line is logged once (open)

**Found by** a model-run test of the clients.

**Cause.** Python remembers shown warnings in each process, and tasks do not share that memory.

**Why repeats are not dropped in the script.** Python forgets them whenever the filters change, as in any
`catch_warnings`. Four tasks that call pandas' `describe` and then warn log four lines, line by line and under Tessel.
That was run. Their records are the same as those of the tasks that should log one, so dropping repeats would lose lines.

**Not tried.** Each process could tell of every change of filters, in program order. It would have to leave out
Tessel's own changes, and those of imports that each worker repeats.
