# A job that was taken over misses its undo log

**Found by** a model-run tester, with `taken_over_job_misses_its_log`.

**It showed as** a refusal of the first command, after the advice to add `--job` was taken. 0.4.0 does the same.

**Cause.** Not traced. The text is that of `finding.missing`, so a flag or a token probably outlives the takeover.

**Open.**
