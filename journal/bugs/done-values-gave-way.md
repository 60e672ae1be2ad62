# Done values that a resume needs were freed for room

**Found by** a model-run tester, with `full_stores_lose_synced_values` and `failed_members_input_is_freed`.

**It showed as** a resume that printed 1 of the 24 random values that the first run had printed.

**Cause.** Four things gave way on low or full disks, by design: synced values, the inputs of caught failures, versions kept for a
reader that may prove stale, and what a slow handler had let go of. The simulator's checker had been loosened to allow the first.

**Fix.** All four remedies are deleted, and the checker and its test are as they were. The job stops, resumably, and says what is
kept.

**Cost.** A script whose syncs or failed members' inputs outgrow the disks needs more room. That is listed, as
`synced_values_fill_disks` and `failed_inputs_never_freed`.

**Test.** `test_what_a_resume_needs_does_not_give_way` and the test after it, in `tests/runtime/test_no_room.py`;
`tests/simulator/test_cramped.py`.
