# An upgrade test failed when 0.2.0's collector started inside a call

**Found by** CI, once, on Python 3.12.

**How it showed.** `test_job_of_an_earlier_release_skips_its_done_tasks[0.2.0]` ran `advance` again 5 times of 6. The answer was right.

**Cause.** It is in 0.2.0. At each collection that release held on to young iterators. One over the object's `__dict__`, left by the encoder, made the
`__dict__` look lent, so the call waited. The next call then carried the object's value in place of its version, and had another fingerprint.

A collection forced at that point of the first call gives exactly this failure, also when 0.2.0 itself resumes the job. With one forced at each
function call and return of a submission in turn, 0.2.0 waited at 34 points of about 550, and this release at none of about 600; see `values/garbage.py`.

**Fix.** In the tests, earlier releases collect only when asked. No assertion has changed, and this release still runs with the collector on.
A user whose job met this on 0.2.0 loses the time of those tasks, and would have on 0.2.0 too.

**Test.** `tests/resume/test_collector.py` holds this release to the same fingerprints at any threshold.

**Ruled out.** A stop before the records were stored: the earlier releases' `barrier()` and `sync()` wait for tasks to be done.

**The same elsewhere.** Two cases leave a file in a cycle, and Python's own result depends on whether a collection has put the buffer before its file.
They now force an order, and `tests/files/test_scripts.py` has both orders.

**Cost.** None.
