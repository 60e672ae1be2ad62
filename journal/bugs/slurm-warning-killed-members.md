# Slurm's warning signal killed the cluster

**Found by** a model-run test of the operator's tools.

**How it showed.** With `#SBATCH --signal=USR1@600`, every member died at the warning, and the script waited until the time limit.

**Cause.** Slurm sends the signal to each process of each job step, and the members are one step.

**Fix.** A step's members have a handler for `SIGUSR1` and `SIGUSR2` that does nothing.

**Test.** `tests/cluster/test_slurm.py`, the test of the warning signal.

**Cost.** The signal still ends workers, so the tasks that were running start again.
