# Under a limit on CPU time, a program's third kill from outside was believed

**Found by** a model-run tester, with `cpu_limit_hides_outside_kills`.

**It showed as** a model that took one step of three, with status 0, under `ulimit -t 86400`.

**Cause.** `note_unseen_senders` in `intercept/children.c` takes any such limit for a possible sender of any signal.

**Open.**
