# What a waiting helper did between calls was dropped

**Found by** a model-run tester. Each ended with status 0, and 0.4.0 has them all. They were met in the last hour, so only small changes were made.

| It showed as | Cause | Now |
| --- | --- | --- |
| A removed file stayed | Only paths that existed were looked at | **Open**: `helpers_removal_is_dropped`. A stop was landed and undone, since joblib's pool removes its own folder, and so any task with `Parallel(2)` stopped |
| A row was missing from a log in a pending output | The script passed over it | The job stops, unless the script has removed that path |
| A thread that is no daemon never wrote its file | After 30 s at rest it became a helper | If it runs the user's code, its task runs in the script. So does such a process's |
| A row came twice | A trial's thread sent one too | The node drops those |

**Cost.** A new stop, where a row was lost in silence. A user's thread that waits for ever, and is no daemon, makes its line serial, or stops a job that cannot start again.
At first it also made serial a server that a later call ends, as a model-run tester found. One whose process listens on a socket is now spared:
`test_a_server_that_is_no_daemon_may_stay`.

**Tests.** In `tests/files/test_late_writers.py`: `test_a_row_in_an_output_is_not_lost_in_silence`,
`test_a_task_whose_thread_python_would_join_runs_in_the_script` and `test_a_trials_helper_adds_no_row`.

## Left open, with no code tried

| Entry | Why no small change fits |
| --- | --- |
| `resume_skips_task_that_left_a_helper` | The ledger has neither the helper nor its rows. To ask would stop each resume of a job with a server. |
| `piped_program_loses_its_output` | It looks like a server with a log. Its pipe would have to be closed at the job's end, and its files then taken. |
| `undone_attempts_helper_adds_its_row` | A row carries its worker's latest attempt, and nothing says which thread wrote it. |
| `adopted_task_loses_its_helper` | The node tells of helpers only in the session that has ended. |
| `helpers_print_is_dropped`, `helpers_log_record_is_dropped` | Output travels only in a call's ticket. |
| `helper_fills_result_too_late` | Nothing tells it from a thread that only reads the result. |

The same tester found `tasks_buffered_records_are_lost` and `resume_doubles_rows_in_a_cache`. They came too late for an attempt, and are listed.

The stop for a removal also failed a rehearsal of CI, as managers remove their folders too: `test_idle_pools_and_managers_are_not_awaited`,
`test_the_thread_of_joblibs_pool_is_no_writer`, and the cases `kept-pool-prints`, `a-manager-outlives-its-call-in-a-kept-folder` and
`joblibs-pool-imports-the-users-modules`. Each passes without it.

## Later: prints and log records

What a helper printed between calls already went with its worker's next ticket, but not after its last call, or before one of a new task. The worker now sends that by itself,
and the script shows it at its end. To show it at once was rejected: a handler would run on the retiring thread, which holds the disk's lock.
A log opened with `w` still lost the record at first, since `logging.shutdown` had closed it, so that close now waits. The lateness is `helpers_print_is_late`.
The entry for filters is narrower too; see [that one](piped-program-lost-its-output.md).
