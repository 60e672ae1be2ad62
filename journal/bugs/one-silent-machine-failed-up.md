# One silent machine failed `up --slurm` for all

- **Found by** reading slurm.conf: a dead machine stays listed for `SlurmdTimeout`, 300 s by default. With a death every three minutes, an allocation of 800 nearly always has one.
- **Showed:** On Slurm 22.05 with one `slurmd` killed or stopped, `srun` named that machine after 10 to 20 s, and aborted the whole step in spite of `--no-kill`. `down` failed in the same way.
- **Fix:** `up` plans again without the machines that `srun` names, as it does for those that the job has lost, and says so. `down` leaves them out.
- **Rejected:** A step for each machine, which would make 800 `srun` processes.
- **Test:** `test_a_machine_that_slurm_has_yet_to_miss_is_left_out`, in `tests/cluster/test_slurm.py`.
