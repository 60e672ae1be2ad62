# Under a limit on CPU time, a program's third kill from outside was believed

**Found by** a model-run tester, with `cpu_limit_hides_outside_kills`.

**It showed as** a model that took one step of three, with status 0, under `ulimit -t 86400`.

**Cause.** `note_unseen_senders` in `intercept/children.c` takes any such limit for a possible sender of any signal.

**Fix.** Neither a limit nor a terminal can send `SIGTERM`, `SIGUSR1` or `SIGUSR2`, so those void the attempt all the same. The others are still
only doubted, which is listed as `limited_program_killed_thrice`.

**Test.** `test_a_program_that_is_killed_again_and_again_is_never_believed`, in `tests/promises/test_programs_troubles.py`.
