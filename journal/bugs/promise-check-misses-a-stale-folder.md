# The promise check can take a right rerun for a broken promise

**Found by** a model-run tester, with seed 77102 and `--undeclared`. A second one traced it.

**Showed as** `no_rerun`: a done task was revoked, and no attempt had read anything stale. Values and files were right.

**Cause.** `load_undeclared` looked for a file in `own/` before an earlier call had made that folder. So it rightly ran again. It found the file absent both
times, and the judge sees only what a task records.

**Not mended.** The task would have to record whether the folder is there, which changes the check's workload. With CI's seed, only the ninth of the first twelve
jobs has the pattern, and no run of CI has shown it.
