# Tasks got variables from whoever started the cluster

**Found by** a model-run test of shared clusters.

**How it showed.** `TEMP=288` and `SLURM_PROCID` did not reach tasks.

**Cause.** Whole families of names always stayed the node's.

**Fix.** Those that the user's files name have the script's value, but for `TMPDIR`, `HOSTNAME` and visible devices. A
`TEMP` or `TMP` that is no path always travels, and counts on a resume.

**Test.** `tests/ambient/test_surroundings.py`

**Cost.** The user's files are read once more at the start.
