# Two tests were left behind by fixes

**Found by** CI, at e88db417. Both failed every time, and neither was a fault of the product.

**`tests/resume/test_run_folders.py::test_a_job_that_moved_and_was_then_lost_starts_from_its_first_files`.** It deletes the head's
records and runs the job again. Since f9ea9306 the heads recognise a lost job that has also moved, and refuse to run its done tasks
again unasked. The test still expected the silent new start. It now requires the refusal, does what that says, and then requires
the same files as before. A second reader found it stricter than it was. It passed ten runs, five at once on three cores.

**`tests/runtime/test_stalled_disk.py::test_only_a_wait_for_the_nodes_disk_is_free`.** Its worker was a `Mock`. `_watch_time` came
to compare the worker's new `silent_nodes` with 0, which raised `TypeError`. It now has a real `_Worker`, and asserts the same.
Load cannot matter: its samples carry made-up times, a stalled probe waits for an event, and any other is joined before the next
look. It passed twenty runs, ten at once on three cores.
