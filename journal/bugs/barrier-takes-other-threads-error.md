# A thread gets another thread's exception

**Found by** a model-run tester of clients and connectors.

**How it showed.** One member of a thread pool failed. A sound member that was in `tessel.barrier()` got the same
`ValueError` and stopped early, and the run ended with 0. In another script, a sound member's `tessel.sync(path)` raised
`TooLateToCatch`.

**Cause.** `Session._barrier` raises `earliest_unseen()`, though another thread's call is waiting to hand that failure
to its own handler.

**Open.** `tests/open_bugs/scripts/barrier_takes_other_threads_error.py` shows it.
