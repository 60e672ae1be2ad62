# The exit status and the job's end disagreed

**Found by** model-run tests of the core as its clients see it, of large jobs, and of users' reports.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Ctrl-C turned into `sys.exit(1)` deleted the job, and the same command updated a file twice. | Any `SystemExit` counted as the script's end. | Only status 0 finishes a job (`script/ending.py`). An exit that comes from Ctrl-C waits for no task. |
| The same, where Tessel is imported in the script's last statement. | An exit handler cannot see a `SystemExit`. | The trace function in `takeover.py` notes it. |
| Standard output on a full disk was lost, with status 0. | The write's error waited for a next call. | The end raises it, and flushes the streams, before the job is finished. |
| `os._exit(0)`, and the end of a `forkserver` child, dropped pending tasks with status 0. `os.exec` left the job to be resumed. | No exit handler runs. | `start/exits.py` finishes the job first. From another thread, or a signal's handler inside Tessel, the status is 1 instead. |
| A task's `sys.exit(0)` gave status 0 and left the job. | Every failure kept the job. | The status alone decides. |
| A `--report` that could not be written gave status 1 for a finished job. | It is written last. | The run says so, and keeps its status. |
| Under a debugger or tracer, `sys.exit(1)` finished the job. | As for the last statement. | There `sys.exit` raises a subclass that notes when Python takes its code. A bare `raise SystemExit(1)` is still missed. |

**Cost.** A script that ends with another status on purpose leaves a job, which the same command resumes.

**Test.** `tests/resume/test_exit_status.py`.
