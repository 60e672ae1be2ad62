# A trial of a skipped call replaced a result that had been shown

**Found by** a model-run tester, with `trial_replaces_done_results` and `upgrade_take_replaces_results`. It never reached a
release.

**It showed as** other random values for done members, after one failed member was retried, or under `--old-results take`.

**Cause.** Since every call is tried, a skipped one was too, if the state before it had changed.

**Fix.** The ledger notes how far a line whose calls are not repeatable has retired, and those calls stand. So do all that the
user has told Tessel to take. A repeatable call is still tried, since it may read the new state.

**Cost.** One append for each call of such a line. It is not tried against a state that an edit or a retry has changed.

**Test.** `test_no_trial_replaces_a_random_result_that_was_shown`, in `tests/residue/test_faults.py`.
