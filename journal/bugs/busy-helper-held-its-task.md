# A busy thread held its task for ever

**Found by** a model-run tester (`busy_helper_holds_task_for_ever`).

**How it showed.** A task left a thread that worked until a later line stopped it. The task never ended.

**Cause.** The wait lasted for as long as the process used CPU.

**Fix.** After 90 s the call is an `Unfit`. The time decides where the call runs, and no answer.

**Cost.** A task whose unjoined thread needs longer becomes serial, or stops the run.

**Test.** `test_a_task_whose_thread_never_rests_runs_in_the_script`.
