# A task waited for ever for a killed member of its pool

**Found by** a model-run tester (`killed_pool_member_hangs_task`).

**How it showed.** One process of a task's `multiprocessing.Pool` was killed, and the job hung.

**Cause.** The attempt was known to be void, but that was looked at only when the task ended.

**Fix.** The hook that learns of the kill ends the worker at once, and the task runs again.

**Cost.** None is known.

**Test.** The `in-a-pool` form of `test_a_task_whose_program_is_killed_runs_again`.
