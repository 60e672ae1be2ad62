# A keep-alive went to a connection whose loop had ended

**Found by** a rehearsal of CI. Five tests of the simulator failed in one pytest process: four cases of `test_the_largest_group_finishes_the_job`, and
`test_edited_scripts_skip_what_is_done_and_mix_no_attempts[True-30]`.

**Showed as** `RuntimeError: Event loop is closed`, from a write to a store.

**Cause.** `pulse` sends to every connection of the process that has not been collected. An earlier test had ended its loop with a connection still open. Each
write to a store pulses once a second of real time, so later tests failed until the collector took that connection. Which earlier test it was is not known.
Members have one loop for their whole life, so no run is known to have met this.

**Fix.** `pulse` passes over a connection whose loop is closed.

**Test.** `tests/runtime/test_pulse.py`, which fails with the same error without the fix.
