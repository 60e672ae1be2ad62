# What a speculative attempt may do, and what is checked

**Problem.** An attempt runs before its call, and may never be called. Two things follow. It must leave no trace. And each check that
reasons from "since the call" is blind to the time between the attempt and the call. Besides, a loop that rewrites an undeclared
namelist ran one task at a time, since the attempt found the script's namelist and not the scout's.

## Gifts

| Which private files an attempt gets | |
| --- | --- |
| None | Right, and serial. |
| All, as the toy did | A spine's grow with its turns. |
| Those that the function is known to read | Nothing is known before the first call retires, and by then the first wave has started. |
| **The 48 that the scout changed last, up to 32 MiB** | One call of the library finds whether any has changed. Small ones share a blob. |

They travel as the gifts that a stale task already gets. With them `soil_namelist`, `snow_named` and `surge_program` adopted 637 of 640,
798 of 802 and 542 of 544 calls, and gave the oracle's output and files.

## The checks

A script's gift is right by construction, and several checks leaned on that. A scout's is a guess.

| The check assumed | Now |
| --- | --- |
| A file given at a declared output is the true older file | The worker ignores a scout's gift there. |
| A given file has the right mode | It is compared. The worker marks such a read, since a resume may take an attempt that no run has checked. |
| A given file has the right time | It is compared. But gfortran asks for the status of each file that it opens, and the scout's time is never the script's, so every such model would be serial. If only compiled code or a library got the time, and both are readings of this run's clock, only their order is checked, as for declared files. |
| The script's changes while a task runs are all noted, so a digest taken at the task's end is of what it read | Those before the call are not noted. See below. |

A worker compares a file's status at the first use and at the end. That misses a change within one tick of the file system's clock, and one that an
NFS client's cache hides. I first meant to note each change by the script. That misses its programs and its open files, and it voids the whole
first wave of a loop that follows the writing of a settings file. Instead an attempt reports the change time that it found. It is stale if the
script's file has another that lies in this run, or if that time was within a tick of the attempt's start. The second test reads the node's clock.
So a wrong answer would take a clock that runs ahead of the file server's *and* two writes of equal size within one tick.

## Traces

An attempt ends, with its worker, before any of these. Its call then runs as usual.

| Added here | Why nothing had noticed it |
| --- | --- |
| System V memory, semaphores and queues; POSIX semaphores and queues | They have no paths. |
| Writes in installed folders, `/proc` and `/sys` | Some counted as no effect. |
| A date, owner or wider mode for a folder on the disk | The view changes those in place. |
| A lock on a file on the disk | It is no change, but it can stop the script. |
| `bind` | The script may want that port. |
| Opening a pipe or a device | It was noticed just *after* the opening. |
| A connection that an earlier call left open in the worker | No `connect` comes. A worker that has ever reached out declines attempts, and is replaced. |

I first put the last check where a call is given its files, which a call with no gifts never reaches. The hazard for it
received three messages from calls that were never made.

Landlock cannot stand behind these as it does for scouts, since the worker goes on to real calls. Workers kept for attempts alone
could have it, but would double the imports and the memory.

## Left open

- A task that reads the clock gets a time before its call.
- Reads of installed folders, `/etc` and `/var/lib` are never checked. The script's change there [dismisses all attempts](testing-the-jail.md), but a task's does not.
- A task that leaves a thread running, or starts a static program, is never adopted.
