# A stopped worker was waited for without limit

**Found by** a model-run review of the known issues.

**It showed as** a hung job.

**Cause.** Only tasks with a `timeout` were watched.

**Fix.** A node replaces a worker that it finds stopped ten times in a row, 2 s apart, and that has not run in between,
as it does under `cpulimit`. A task that is blocked on a hung
mount looks like a slow one, and is still waited for.

**Test.** `tests/runtime/test_workers_limits.py`.

**Cost.** A worker that someone pauses for over 20 s loses its work.
