# A task's own kill voided the next call

**Found by** a model-run tester (`own_kill_voids_next_call`).

**How it showed.** Twelve calls that each ended a monitor, and did not wait for it, took 23 attempts.

**Cause.** The next call reaped the zombie, after the table of sent signals had been cleared.

**Fix.** Signals to the worker's zombies stay in the table. `sigqueue` is noted too, with no test of its own.

**Cost.** None is known.

**Test.** `tests/sites/cases/own_kill_voids_no_call.sh`.
