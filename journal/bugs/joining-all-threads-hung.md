# A script that joined all threads hung

**Found by.** A model-run tester, with `joining_all_threads_hangs`.

**How it showed.** It waited for ever.

**Cause.** `threading.enumerate` and `active_count` included Tessel's threads.

**Fix.** They leave those out.

**Test.** `script-joins-all-its-threads` in `tests/conformance/cases/gate.txt`.
