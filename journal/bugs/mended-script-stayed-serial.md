# A mended script stayed serial

**Found by** a model-run tester, with `mended_script_stays_serial`.

**It showed as** calls that ran in the script after the very edit that a stop had advised.

**Cause.** The ledger's note went by the task's name alone.

**Fix.** Its key also has a digest of the user's code, as loaded at the first call.

**Cost.** After an edit that does not mend the cause, the job stops once more.

**Test.** `test_a_mended_script_runs_on_workers_again`, in `tests/residue/test_private.py`.
