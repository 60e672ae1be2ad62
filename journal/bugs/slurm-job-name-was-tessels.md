# Tasks' programs saw `SLURM_JOB_NAME=tessel`

**Found by** a model-run test of the operator's tools.

**How it showed.** A shell script named its output after the job, and two experiments wrote one file.

**Cause.** All `SLURM_*` variables were the node's unless a Python file named them, and the members' step has its own name.

**Fix.** The job's name, under Slurm, PBS or LSF, comes from the script, as an array's index does.

**Test.** `tests/cluster/test_slurm.py`, the test of the warning signal. PBS and LSF are untested.

**Cost.** None. A resume under another job name still skips done tasks, unless the script reads that variable.
