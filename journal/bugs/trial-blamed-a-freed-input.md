# A trial took an earlier call's freed input for a dependence

**Found by** a model-run tester (`dropped_member_fails_later_trial`).

**How it showed.** After an edit dropped the first member, the resume stopped over state in SciPy.

**Cause.** A skipped call had become one of its task's first two. Its input was freed, so it could not be repeated before a later
trial.

**Fix.** An earlier call that cannot run in a new worker either is left out.

**Cost.** What that call left in a library is not tried.

**Test.** `test_a_trial_leaves_out_an_earlier_call_whose_input_was_freed`, in `tests/residue/test_faults.py`.
