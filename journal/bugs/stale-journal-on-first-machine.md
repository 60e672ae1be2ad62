# A journal that another machine had taken over was used again

**Found by** a model-run test of resumes.

**How it showed.** A job was stopped on one machine, and resumed on another. If it stopped there and came back, the
second machine's rows were added twice. If it finished there, the next job on the first machine dropped its own rows as
repeats, or undid the finished job's update.

**Cause.** The first machine's journal stays, since the second cannot reach it. Its record of appends won over the later
run's. Once the job had ended, it passed for the journal of a job that the heads had lost.

**Fix.** Appends are taken only from journals that the ledger does not call inherited. The heads forget a finished job, so
the run that takes over notes the journal's name with the folder (`flags.Superseded`). Another job only saves such a
journal's originals, and removes it and the note.

**Test.** The tests with `TwoMachines`, in `tests/files/test_other_homes.py`.

**Cost.** An extended attribute, or a hidden file, until the first machine runs the command again. It has the last 16
names. A job that is discarded on the second machine, with no run there, leaves no note.
