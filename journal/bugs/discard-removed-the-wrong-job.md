# `tessel discard` removed a live job, or another folder's

**Found by** a model-run test of the operator's tools.

**How it showed.** Just after `tessel up`, or with the script paused, `discard --all` removed a running job. And
`discard ./study.py` removed the job of another folder's `study.py`.

**Cause.** A job counted as running only while its master was connected. A path was matched by its end.

**Fix.** `discard` waits until a head has been up for 4 s. Heads remember runs that have opened a job and not yet reported, and
those that went silent without closing (`head/masters.py`), and `discard` leaves them until they are cancelled. The path of a file
stands for that file.

**Cost.** The job of a lost machine needs `tessel cancel` before `discard`. A head that restarts while a script is paused forgets it.

**Test.** `tests/cluster/test_live_jobs.py`. `test_commands.py` had expected `./study.py` to match any folder's.
