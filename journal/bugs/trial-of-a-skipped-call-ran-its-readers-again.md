# A trial of a skipped call ran its done readers again

**Found by** a model-run tester (`trial_redoes_random_reader`).

**How it showed.** After a failed member was retried, a later member's random reader gave another result than the first run had
printed.

**Cause.** The retry changed what a cache held, so the next call needed a new trial. A trial took the call back, with all that had
read it.

**Fix.** A skipped call that an earlier run may have retired first runs aside from the true state, and stores nothing
(`script/residue/rehearsals.py`). If its outputs are the same, they stand. Only if they differ is it taken back, since its readers
are then wrong.

**Cost.** Such runs go one at a time, on a new worker, and their inputs stay until the job ends. A state that cannot be sent has
no such run.

**Test.** `test_no_trial_repeats_a_done_reader`, in `tests/residue/test_faults.py`.
