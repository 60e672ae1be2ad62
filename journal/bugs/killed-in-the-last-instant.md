# A kill as a finished run exits (open)

- **Found by** a model-run test of resumes, with a signal injected at `exit_group`.
- **Shows:** The status is 137, and the same command applies the job's updates again, as it would line by line.
- **Why no fix.** The mark of an ending job is removed by the process's last system call before its exit. Whichever call is last, a
  kill after it leaves the same disk as a clean exit, and after a clean exit the command must run again. Only the parent is sure to
  learn the status, and a wrapper that acted on it could be killed in the same instant.
- **Since then** a witness that traces the script has closed the gap, where tracing is allowed. See `../a-lost-machine.md`.
- **Test:** `killed_in_last_instant`, among the open bugs.
