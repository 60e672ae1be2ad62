# Tasks missed the script's signal settings and priority

**Found by** a model-run test of the process's state.

**How it showed.** A task that set a timer died of `SIGALRM`, though the script had a handler. A signal that the script ignored
ended a task's program, and `os.nice` left tasks at the node's priority.

**Cause.** No table of the process's state held them.

**Fix.** `ambient/signals.py` has two. Ignored signals always travel. The handlers of the three timers travel from the first call of
a task that sets a timer and no handler of its own.

**Test.** Four cases in `tests/ambient/cases/process.txt`.

**Cost.** A task that calls `signal.signal` has the state applied again after it.

**Rejected.** Sending every handler. Each task would reach the handler's globals, such as a flag that it sets, and a handler for
a scheduler's warning would run in every worker too. So a task that sends another signal to its own process still dies of it.
