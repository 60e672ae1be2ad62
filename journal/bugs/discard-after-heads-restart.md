# `discard` took a paused script's job after a restart

**Found by** a model-run review of the known issues.

**It showed as** a live job removed by `discard --all`.

**Cause.** Only a head's memory said that the script had gone silent, and had not hung up.

**Fix.** The job's record names the master's process, and says once a head has seen it hang up. Otherwise the job is
left, unless the command can see that the process is gone.

**Test.** `tests/cluster/test_forgotten_jobs.py`.

**Cost.** One write when a run stops. If a script dies while the heads are down, `discard` from another machine needs
`cancel` first.
