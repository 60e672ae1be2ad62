# `fetch` gave the last run's file

**Found by** a model-run test of the operator's tools.

**How it showed.** A finished task had written a file undeclared, and was waiting for its turn. `fetch` and `follow` gave
the file that the last run had left, with status 0.

**Cause.** A path with no pending version was taken to have had its turn.

**Fix.** A file that has not changed since the run began is refused. So is one that a later task has changed undeclared:
the master lists the finished tasks whose writes have yet to reach the disk, and `fetch` reads their tickets.

**Test.** `tests/insight/test_fetching_old_files.py`.

**Cost.** An output that an earlier run of the job left in place is refused too, and must be read where it lies. `fetch` first
copies those tickets, one at a time, with the files in them.
