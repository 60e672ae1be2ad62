# A far node's pause counts against a call's timeout

**Found by** a model-run tester of the operator's tools.

**How it showed.** The far machine of a `nodes=2, timeout=3` call was paused. The call raised `TaskCrashed`, and the
script ended with 1. A pause of the function's own machine only made it run again.

**Cause,** from reading. `Stopwatch` in `node/stopwatch.py` sees only the leader's machine, where the launcher sleeps. A
timeout stands even if one of the call's nodes is silent.

**Open.** `tests/open_bugs/scripts/paused_far_node_times_call_out.sh` shows it.
