# What a task left running lost its files

**Found by** model-run tests of the worker.

**How it showed.** A task saved in a thread or a `multiprocessing.Process` that it did not join, or started a daemon.
The file was cut short or never came, with status 0.

**Cause.** Threads were awaited only for tasks with file parameters. A forked child shares the worker's pipes, so it
passed for a pool's. A daemon has left the worker's process group, and was not found.

**Fix.** Every task's end waits for what Python's exit would join, a process pool's unfinished jobs included. Daemons
are known by the worker's view, which they inherit. Those, and programs that run in an output or name one, are awaited
until they have used almost no processor time for 30 s.

**Test.** `tests/files/test_late_writers.py`. The case `a-program-goes-on-writing-an-output` expected a refusal of a writer
that slept for 20 s, which is now awaited. It sleeps for longer than the wait, and must still be refused.

**Cost.** A thread, process or program of those kinds that never ends holds its task up for 30 s, and for good if it
keeps a core busy; a notice then says so. A daemon that does not move to `/` costs 5 s.

**Rejected.** No limit: a monitor that a later line stops would hang the job. So a writer that sleeps for longer is
still lost, with a notice.
