# A killed program, or a static one on a full disk, failed its task

**Found by** a model-run review of the workers.

**It showed as** `CalledProcessError` in the script.

**Cause.** A parent cannot tell who sent a signal, and a static program's writes pass no hook.

**Fix.** Such a failure is doubted, and the task is tried twice more, on another node if one has a free core.
Waiting for another node was tried, and held a real error back until that one's long task ended. For a signal,
the task must have sent none itself. For a static program, the task must have written half of the disk's room.

A task that swallowed the kill was at first believed. Hooks for the `wait` functions now see each child's end, at any depth, and a
hook for `kill` sees whether the task or its programs sent a signal. If not, a success is doubted as a failure is. A shell that
dies by passing the signal on to itself counts as having sent it.

Any signal that the task sent at first excused every killed program, so a task that stopped a monitor and then lost its
model gave a cut result. The hook now keeps each signal's target. A signal to a group excuses any program that dies of that
kind of signal, since a dead child's group cannot be asked for. Past 256 signals, all are excused.

The worker is replaced after each such attempt. At first it was not, and a model whose shell had been killed wrote into the
next attempt's file.

**Test.** `tests/promises/test_programs_troubles.py`.

**Cost.** A task that really fails in these ways runs three times.
