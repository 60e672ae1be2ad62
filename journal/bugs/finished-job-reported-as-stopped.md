# A job that had finished ended with status 1

**Found by** the conformance tests, once in 1,200 at a load of 100. It never reached a release.

**How it showed.** The script's output was right, and then came "tessel: the job has finished", with status 1.

**Cause.** The thread that shows outputs asked whether the run still owned the job, and the question reached the heads after
the run had finished it. The master took their refusal for a reason to stop.

**Fix.** A master that is finishing ignores that refusal, as it did for appends. The finish itself fails if the job was lost.
It costs nothing.

**Test.** `tests/runtime/test_late_fence.py`.
