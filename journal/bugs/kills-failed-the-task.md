# Kills from outside, and a node that could not start workers, failed tasks

- **Found by** model-run tests of the core and of clients' histories, and by the simulator.
- **Showed** as `TaskCrashed` "8 times, probably for lack of memory" with three sound nodes, and as a `KeyboardInterrupt`
  in the script after `kill -INT` of a worker.
- **Cause.** Every kill counted against the task, and the node that killed it was always the idle one. Workers kept
  Python's handler for SIGINT.
- **Fix.** Only a death inside the function counts, and only after its own signal, SIGBUS or a strike of the out-of-memory
  killer. Any other benches the node. If that keeps on with nothing else running, the job stops, which no script can catch.
  SIGINT from outside the worker's process group kills it.
- **Tests.** `tests/promises/test_crashes.py`, `tests/runtime/test_own_limits.py`, and the simulator, which may now kill 31 times.
- **Cost.** A node gets no new work for 0.1 s after a kill, and up to 8 s if they go on. A task that a site's own
  memory watchdog kills now stops the job after 32 attempts, where it failed after 8.
