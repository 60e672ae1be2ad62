# Files came back into a folder that a task had cleared

**Found by** a rehearsal of CI, once: `test_random_program_resumes_to_the_same_answer[2]`. It passed 24 further runs.

**How it showed.** After a kill and a resume, a folder held two files that a later task had removed. The status was 0.

**Cause.** What the last run left comes back unless this run makes it again. To know that, a resume fetches the version that
the last run published, whose ticket went into the journal only after the folder was on disk. A kill in between left no ticket.

**Fix.** The journal has the ticket from before the first change, as a `placing` line.

**Test.** The last in `tests/resume/test_run_folders.py` kills the script at that moment.

**Cost.** Two lines in the journal for each folder that is published.
