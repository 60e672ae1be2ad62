# An error of Tessel's own reached the script as the task's

**Found by** a model-run tester, with `dask_threads_fail_a_sound_task`.

**It showed as** a `TypeError` that a script caught, and so skipped a sound member.

**Cause.** The executor gave whatever went wrong around a call as the task's failure.

**Fix.** Only what the function itself raises can be caught. Anything else is a `TaskMisuse`, which ends the run.

**Cost.** An error in a hook that runs inside the function still passes for the task's, since hooks also raise on behalf of what
they stand for.

**Test.** `test_an_error_outside_the_tasks_code_cannot_be_skipped`, in `tests/promises/test_programs_troubles.py`.
