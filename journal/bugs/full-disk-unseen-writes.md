# Some writes met a full disk unseen, and an empty output was published

- **Found by** a model-run test of the core.
- **Showed** when a node's disk was full for a moment. A program that wrote by `dprintf`, `freopen`, `aio_write`, `splice` or a
  mapping, or that called `exec` after a stream had failed, left an empty output, and the task was done.
- **Cause.** libc or the kernel makes those writes past the hook for `write`, and no hook read their errors.
- **Fix.** `preload/faults.c` reads the results of `vdprintf`, the fortified `dprintf`, `aio_error` and `aio_return`.
  A stream is checked before `freopen` and `exec` forget it. A process that maps a file of the node's disk to write it gets a handler
  for SIGBUS, unless it has one. That notes a full disk, and the process then dies as before.
- **Test.** `tests/promises/test_unseen_writes.py`.
- **Cost.** One more system call for most `exec`s, and three for a shared, writable mapping.
- **Rejected.** Reserving a mapping's blocks, since databases map huge sparse files. Locking streams at `exec`, which may be
  called in a signal handler or after `vfork`.
- **Tried and failed.** Hooks for `dprintf` and `splice`: a model-run review showed that they replace a library's own functions of those
  names, which put debugging text into an output, or crashed. Taking any old failure of a stream at `exec` or `freopen` for the disk's:
  a shell's failed write to a closed descriptor then voided its task for ever. The disk must now be full too. The same goes for standard
  error at any time, which had that fault before.
- **Still unseen,** if the disk has room again before the program ends: `libaio`, static programs, SIGBUS that a program handles itself, and a stream
  that failed before `_exit`. So is a quota that only those meet.

## A rule for all of them

- **Fix.** The disk is looked at whenever a program exits or is waited for, and when a task that wrote files ends. If it is full, the
  attempt is void (`preload/children.c`). On x86-64, `dprintf` and `splice` have hooks with libc's symbol versions and no default
  one, which a library's own functions never meet.
- **Removed.** The handler for SIGBUS, since the parent now sees that death. A model-run review had shown that a program which installs its own
  only if it finds none then died of the signal.
- **Cost.** One `statfs` at each of those moments.

## Static programs

- **Found by** a model-run review: the disk had room again before such a program ended, and its empty output was published.
- **Fix.** The tracer reads the results of calls on private paths. If the disk has less than 1 GiB free when a program starts, it does so for writes too.
- **Test.** `test_a_static_program_that_met_a_full_disk_runs_again`.
- **Cost.** Two stops for each write by a traced program: 100,000 small ones took 3.7 s on a loaded machine, against 0.1 s.
- **Tried and undone.** Doing so on any disk. A model-run review found a model that flushes each line 100 times slower.
- **Still unseen.** Mappings and `libaio` as above, and static programs that began with more room, or where `ptrace` is denied.

## A handled SIGBUS

- **Found by** a reading of the code. It was listed with no test.
- **Showed** as a program's failure that became its task's result. It had handled the signal, as Java does, and emptied its work file.
- **Fix.** Programs' handlers are screened already for signals from outside. SIGBUS joins those, and has the disk looked at. So does the tracer.
- **Test.** `test_a_handled_bus_error_is_a_full_disk_too`.
- **Left.** `full_disk_met_by_kernel_aio`. The kernel puts such a result in memory that the program reads with no call. It was not attempted.
