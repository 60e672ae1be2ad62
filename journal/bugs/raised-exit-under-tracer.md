# `raise SystemExit(1)` under a debugger finished the job

**Found by** a model-run review of how runs end.

**How it showed.** The second run applied every update again.

**Cause.** Only `sys.exit` was watched, and not `raise`, `exit` or a name imported earlier.

**Fix.** `hosted.py` watches `SystemExit.code` itself, which Python reads with no frame running only for the exit that
ends the process.

**Test.** `tests/resume/test_exit_status.py::test_the_same_for_any_exit_under_a_tracer`.

**Cost.** None.
