# Synced values were freed when they filled the disks

**Found by** a model-run review of the README's limits against the promises. It never reached a release.

**How it showed.** A script synced more than the stores held, and the oldest values were freed, with a notice. After a kill,
the resume ran their done tasks again, and a random one could not give what the script had already printed.

**Cause.** It was by design: see "Synced values" in `journal/bounds-in-bytes.md`.

**Fix.** That is taken out. Synced values stay until the job ends, as in 0.2.0. If they fill the disks, the job stops and names
their lines, and resumes with the same values once there is room. The simulator's checker no longer excuses their loss.

**Cost.** All that a script syncs must fit on the nodes, twice. No rule avoids that. A resume must give the script every value that
it has seen, a random one cannot be made again, and nothing tells beforehand which are random or whether a kill will come.

**Test.** `test_synced_values_that_fill_the_disks_stop_the_job_and_are_not_freed`, in `tests/simulator/test_cramped.py`. The
test in `tests/runtime/test_bounds.py` had required done tasks to run again.
