# After a clean finish and a loss of power, the next job was refused

**Found by** `python -m tests.promises.laptop`, once it counted finished jobs exactly: 3 seeds of 20.

**How it showed.** A run ended with status 0, and the power was cut. The same command then said that the last run "was stopped as it
ended", and needed `--fresh`.

**Cause.** The note that a finished job's process has yet to exit was durable, and its removal was not.

**Fix.** The witness syncs the note's folder before the parent hears of the exit. A process that cannot be traced removes the note
itself and does not sync it, since a kill during that sync would have the updates applied again. There the refusal can still come.

**Cost.** One sync of a folder, as a job that has updated a file ends.

**Test.** `test_a_clean_finish_outlasts_a_power_cut`, in `tests/undo/test_disks.py`.
