# A logger that a task had set up was forgotten

**Found by** a model-run tester, with everyday scripts.

**How it showed.** A member's log had only its last line, or lacked later steps' records, with status 0. A task's `sys.stdout` was forgotten too, and each worker imported its own `params`.

**Cause.** Logging went only from the script to tasks. Nothing looked at the loggers after a task.

**Fix.** A worker undoes what the user's code has done to a logger, and tells it. Each process tells which loggers it uses, and as what. If that differs
in program order, other than for standard error, the run starts again with its calls in the script. So it does for the other two.

A worker starts without the earlier handlers, so it cannot see whether a task would have kept them. The names in the functions that add one decide that.
A trial would not do: it has only two calls, and logs hold times. A first version counted records that are dropped either way, which made any script that plots serial.
What is left is listed as `log_set_up_runs_in_every_call`.

**Cost.** Such scripts are serial. Each call that uses a logger tells of it.

**Test.** `tests/ambient/cases/loggers.txt`.

**A later attempt** at that one refused any set-up that line by line would have found handlers and been skipped. It ended the
wrong answer, but also refused the same script without its `print`, which is the usual way to log from a task. The worker sees no
difference between the two, short of a pattern for harmless statements, so it was not kept.
