# SIGUSR1 or SIGQUIT from outside failed a worker's task

- **Found by** a model-run test of the core.
- **Showed** as `TaskCrashed` after `kill -USR1` of a worker, as batch systems send. After SIGTERM the task runs again.
- **Cause.** Only four signals counted as coming from outside.
- **Fix.** So do SIGQUIT, SIGUSR1 and SIGUSR2. Workers and their programs now share one list. Signals that a task's own timers,
  limits or mistakes bring about, such as SIGALRM, SIGXCPU and SIGSEGV, stay the task's.
- **Test.** `tests/promises/test_crashes.py`.
- **Cost.** A task that ends itself by one of the three is tried eight times, as with SIGTERM. If compiled code sends it, the job
  stops after 32 attempts.
