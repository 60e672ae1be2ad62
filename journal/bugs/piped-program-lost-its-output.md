# A program that a task fed through a pipe never wrote its file

- **Showed** as an empty file after `Popen("sort > rows", stdin=PIPE)`, with status 0. Line by line, Python's exit closes the pipe.
- **Cause.** A program that reads the worker's pipe counts as a helper, and is killed with the worker.
- **Fix.** A new helper is a *filter* if it waits in a `read` of that pipe, has a tracked file open for writing other than its standard error, and has no pipe back.
  Its task runs in the script. `cat` and `tee` are spared, since they keep nothing back, and helpers' additions are followed.
- **Rejected.** To close the pipe at the job's end needs the worker to last until then, and its files to be taken with no call running.
  To count programs with a pipe back too would make serial every task that keeps a server with a log or a database.
- **Test.** `test_a_filter_that_ends_with_python_writes_its_file`.
- **Left.** Those with a pipe back: `piped_program_loses_its_output`.
