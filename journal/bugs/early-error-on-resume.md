# A resumed run that failed early threw done results away

**Found by** a model-run test of the core under faults.

**It showed as** another sum, after a resume had raised half way, as for a file out of reach. Tessel's message hid that error.

**Cause.** A run that ends with an error still puts its files on disk, and replays its waiting `Accumulate` logs in case one raises.
Half way through a job that had got further, those versions had been freed. Done tasks ran again for them, and those that were not
repeatable lost their records.

**Fix.** Such a run first asks which are freed. Freed logs are not replayed, since an earlier run did that with no error. Freed files
come last, and are made again as after a task's failure: if one differs, it is named and left as it was, and no record is lost.

**Test.** `tests/resume/test_early_errors.py`.

**Cost.** One more question to the master when a resumed run fails. Done tasks still run again to try for such a file, since line by
line leaves it.
