# A file with a pending update was deleted, in a first run with no fault

**Found by** a model-run review of another fix. Release 0.3.1 had it too.

**How it showed.** A loop wrote a done-marker, ran a program, and called a task that updates `state.txt`. The run stopped, saying
that another program had changed that file, and left a dangling link in its place.

**Cause.** The marker let the update stand, so the file's original was given up. While a write is pending, that original is the
file itself, set aside.

**Fix.** Giving up an original deletes nothing that is set aside. It goes back, or is replaced, as any such file is.

**Test.** `tests/resume/test_claims.py`.

**Cost.** None.

**Still open.** After a stop inside that loop, the resume lacks some finished members' updates: `marker_first_loses_updates`.
