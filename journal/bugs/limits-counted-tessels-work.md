# `timeout` and `memory` counted what was not the task's

- **Found by** model-run tests of the core, of clients' histories and of load, and by a test that failed on a busy machine.
- **Showed** as `TaskCrashed` for tasks well inside their limits. A script that skips such members printed a wrong total.
- **Cause.** The node measured the whole unit by the clock: a worker's start, decoding, encoding, files, and any pause.
- **Fix.** The worker shows in shared memory when the function runs, and what memory it began with. The node adds up the
  time that it sees pass, less the worker's waits for a core. A worker that stays stopped is replaced.
- **Test.** `tests/runtime/test_own_limits.py`.
- **Cost.** A timeout comes up to a tenth late, and later on a crowded machine. Each worker takes one more descriptor.
