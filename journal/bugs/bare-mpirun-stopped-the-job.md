# A bare `mpirun` stopped the job over its session folder

- **Found by** a suspicion, from `tessel.mpirun`.
- **Showed** in 1 run of 2, with 24 members beside a loop of other `mpirun`s: the task was said to remove another's `pid.*`.
- **Cause.** All of an account's runs share that folder, which was an undeclared path.
- **Fix.** Each task's environment names the worker's own folder for it, unless the user has named one.
- **Cost.** Two more variables in a task's environment.
- **Test.** `test_a_bare_mpirun_keeps_out_of_the_folder_that_other_runs_share`.
