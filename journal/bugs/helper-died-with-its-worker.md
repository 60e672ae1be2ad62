# A helper's writes were lost with its worker

**Found by** a model-run tester (`helper_dies_with_its_worker`).

**How it showed.** A thread that a task had left was killed with its worker. Its file was missing, with a notice and status 0.

**Cause.** The run took the loss for harmless. Idle workers were also ended with no notice, and with no look at their last 50 ms.

**Fix.** The loss of a helper that runs the user's code or a program is an `Unfit`, so its task runs in the script, or the run
stops. Its worker is not ended for idling. Any other idle worker takes a last look first. A worker that a call has spent, as one
with `gpus` has, still takes its helpers along unreported.

**Cost.** A lost node with such a helper stops the run once. A library's own threads and pools get only the notice.

**Test.** `test_a_task_whose_helper_is_lost_runs_in_the_script` and
`test_an_idle_worker_with_helpers_ends_only_after_a_last_look`.

**A test had become weaker.** `test_a_helper_is_not_lost_in_silence_with_its_worker[write]` no longer checked that the stop names the
file, and indeed it did not. It does again. 0.4.0's assertions, which still hold for a library's thread, are in
`test_a_librarys_lost_helper_stops_the_job_only_if_it_wrote`.
