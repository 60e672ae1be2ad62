# A large undeclared input was known by its size and time alone

**Found by** a model-run test of scripts as scientists write them, and by one of the core.

**How it showed.** `cp -p` put another scenario of the same size and time over a 3 MB input. `--reuse` and a resume kept the old results.

**Cause.** Over 1 MiB, equal size and modification time ended the comparison.

**Fix.** A read also records the file's status time, which no copy keeps. If that differs in a later run, the contents are compared,
and if the task took no digest, it runs again.

**Test.** `tests/undeclared/test_loaded_once.py`, `same-size-and-time`.

**Cost.** Done readers of an undeclared file that is over 64 MiB or a month old run again after it is copied, moved or given other permissions.
