# A function that was sent anew was not expected to read files

- **Found by** CI: `tests/undeclared/test_reruns.py::test_no_done_task_runs_again[an-input-from-the-same-unit]`, under load.
- **Showed** as a stop: a stale call's input was "no longer stored", and the random call that had made it gave another result.
- **Cause.** A function becomes a new kind when the script gains a global, here the loop's variable. Since `994e905e` such a kind starts with the old
  one's times, so its first calls are fused. But it was not known to use undeclared files, so that unit stored none of its inner versions.
  Usually the master sends the first call before it has heard of the rest. Under load it had them all.
- **Fix.** The new kind takes over that knowledge with the times, and gets no lanes until one of its calls has run.
- **Test.** `an-input-from-the-first-unit-of-code-that-is-sent-anew` there holds the chain back until it is whole.
