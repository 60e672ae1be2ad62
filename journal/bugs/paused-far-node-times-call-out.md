# A far node's pause counted against a call's timeout

**Found by** a model-run tester of the operator's tools.

**It showed as** `TaskCrashed` from a `nodes=2, timeout=3` call whose far machine was paused.

**Cause.** `Stopwatch` saw only the leader's machine, where the launcher sleeps.

**Fix.** At each look the leader's node sends the others an echo, and time does not count until all have answered. If one never
does, a timeout voids the attempt.

**Cost.** One echo for each node and look, on calls with both `nodes` and `timeout`.

**Test.** `tests/sites/cases/far_nodes_pause_is_not_timed.sh`.

**Its first form was wrong.** `test_case[far_nodes_pause_is_not_timed]` failed in CI at a load of 210. Its call waited for the far node by running `mpirun`, and
with no pause at all that took 3.1 to 6.0 s there, against the timeout of 3. The call now waits for the pause's end itself. The timeout and the pause
are the same, and it still fails if the echo's excuse is taken out.
