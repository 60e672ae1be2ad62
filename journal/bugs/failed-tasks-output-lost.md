# What a failed task had written was lost silently

**Found by** a model-run test of the core under faults.

**It showed as** a file with its old content, and status 0. A task had added to it and raised, both nodes that held that were lost, and
the script then caught the error.

**Cause.** A failed task is not made again, so its lost outputs were struck out. The script took that for a task that had written nothing.
A lost error became `TaskCrashed`, which a broad `except` took for the task's own.

**Fix.** The job stops, once the ledger has withdrawn the failure, and the next run tries the task again. A resume that has yet to hear
of an earlier run's failure still does that at once. Making it again in the same run was not chosen: the script may have acted on the
error, and the next attempt may succeed.

**Test.** `test_the_loss_of_what_a_failed_task_wrote_stops_the_job`, in `tests/runtime/test_after_failures.py`.

**Cost.** A stop, after the usual wait for the nodes.
