# `memory` counted updates in place, and `timeout` a program's wait for a core

**Found by** a model-run review of the known issues.

**It showed as** `TaskCrashed` for tasks that kept to their limits.

**Cause.** An argument is a private mapping, so a write to it takes anonymous pages. And only the worker's first thread
was timed.

**Fix.** Written pages of mapped files are taken off before a task is ended. At each look, the longest wait of the task's
threads and programs is taken off, unless they had all the cores that it asked for. Their sum was tried, and let a hung task
with many polling threads run on.

**Test.** `tests/runtime/test_workers_limits.py`.

**Cost.** An updated argument takes the node's memory beyond `memory`. Each look reads two small files for each thread.
