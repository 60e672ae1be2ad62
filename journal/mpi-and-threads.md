# MPI, thread counts, and the files of a killed model

**The problem.** Six scripts by a user of MPI models failed on 0.3.2. Under Slurm, `mpirun -n 2` in a task of two cores put
a rank on another machine, where it read the last member's namelist, and `-n 4` had no slots. An exported `OMPI_MCA_*`
was dropped, and an exported `OMP_NUM_THREADS` replaced: both changed a sum. Every task's `mpirun` bound to core 0. A
model that ran past its `timeout` left no log.

## The batch job that a task sees

| Option | Verdict |
| --- | --- |
| Hide `SLURM_*` | `mpirun` then counts the whole machine as its slots, and wrapper scripts lose `SLURM_JOB_ID`. |
| Describe the task's cores on its own machine | Chosen, for the host lists of PBS, LSF and Grid Engine too. Those three were tried only with variables set by hand. |

- **A wrong guess: Slurm's name for the machine.** It passed the user's scripts. In the test suite's Slurm, whose
  node names are not host names, Open MPI took the name for another machine and used `srun`: `33 33 33 33`. It is now the host name.
- MPICH 5.0.2 was wrong in the same way on 0.3.2. It and Intel MPI are told to fork. Intel MPI was not tried.
- A variable that the user's Python names keeps the script's value, as before. That cannot hold for the host list: a script that
  only logs `SLURM_NODELIST` would get its ranks scattered again.
- `mpirun -n 8` in a task of one core worked in a job of eight, so oversubscribing is allowed.

## Threads

The user's number stands, with each library's own order of variables, so that `OMP_NUM_THREADS` also governs OpenBLAS. A
number that the script sets after a library has loaded does nothing line by line. That is told by asking the script's own
copy of the library. Calls of one core keep their fingerprints when 1 is exported, as on most clusters.

## Binding

Launchers' default binding is turned off. That left `OMP_PROC_BIND`, which most job scripts export. Overriding it would
break "the user's settings stand", and pinning every worker would cost all jobs something. So a worker takes cores of its
own only when such a variable is set. Open MPI 4 ignores the affinity that it inherits, so `--bind-to core` still collides.

## A killed task's files

| Option | Verdict |
| --- | --- |
| Publish them, as for a task that raises | A half-written restart file would replace a whole one. The worker may also be stuck in C, so another would have to collect them. |
| Send them to the script's machine | A new transfer, for files of any size. |
| Move them to `TESSEL_HOME` on the node, and name the folder | Chosen. On most clusters that is a shared home. It also keeps undeclared files. |

Open MPI gives each rank its own process group, so a `timeout` now kills the worker's descendants, and not only its group.

**Cost.** Nothing is added to a call. A worker computes the environment once for each change of the script's state.
