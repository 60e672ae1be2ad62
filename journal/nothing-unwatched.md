# Nothing goes unwatched to save time

## The problem

Three open bugs had one cause. Temporary folders were used in place, so tasks that found one through the environment were not ordered,
and a lock did not protect a file there. A static program's writes were traced only on a disk with under 1 GiB free.
To make up for the first, `undeclared/reach.py` searched each call's code and objects for paths, and for words such as `save`. That guess
decided answers.

## What was done

| Option | Measured | Verdict |
| --- | --- | --- |
| Search more places for the path | | The next script hides it elsewhere. |
| **Follow temporary folders like any other** | 0.4 ms more for a task that makes a temporary file; no change for staging a netCDF file or running `cc` | Chosen. `reach.py` and `turns.py` are gone, 336 lines. |
| The same for `/dev/shm`, `~/.cache`, `~/.config` and five other caches | The 219 tests that name such folders, locks, Matplotlib or MPI pass | Chosen. A cache that a task fills now travels to the script's machine, unless it is untracked. |
| The same for a node's own `TMPDIR` | Not built | The script's machine may lack that folder, and the task would be told that it is missing. It stays in place, unless it is the script's too. |
| **Trace all of a static program's writes** | 35 µs each, up from 2 to 5 | Chosen. |

The script cannot take back its own looks, so it waits before it uses a temporary path that was there at a call. It also waits for all
tasks before it removes a folder of this run's, where it used to wait for those that seemed to name it.

Lost: a running task can no longer signal the script through a temporary file, and a lock there does not exclude other jobs. Both need `untracked`.

## Two bugs that the exemption had hidden

**A task got a lock that the script held**, since it locked a private copy. The plan was to try the real file too. That is wrong both ways, because the script
has run ahead: it may have let go since, or taken the lock after the call, and a task that waited for it then would hang. So the script notes its locks at each call.
A task that tried a lock on such a file runs again, with the worker holding the same locks on its copy.

**A task that polled for a file from the script's thread hung.** The thread waited for the task before it made the file. Without that wait, the task was judged stale,
and ran again with the file hidden, for ever. A thread now waits only for calls from before its start.

| If such a thread changes a path after a call | Verdict |
| --- | --- |
| Take whatever the task saw | Wrong for a writer that the script feeds through a queue, after the call. |
| The thread waits a few seconds | A task that starts late still hangs. |
| **The old state stands, until the task shows that it is waiting** | Chosen. It does so by seeing the path come or go, or by 64 looks at what it was given. The change is then dated back to that call. |

A script in which a task looks that often at a file that a thread changes meanwhile has no one answer line by line.

## A race that turned up

The thread that retires tasks could check a task before the script's thread had finished its call. It then took the setting aside of the old file
for a change by the script, and stopped the job with "needs the older file, which cannot be sent". Watching a path now ends as it becomes pending,
and a check of an older file waits until the call's outputs are in the table.

## Two more guesses

A program's `mkdir` counted as a claim only if the task's code had that word. Now any program's does, so one that makes a shared folder runs again if it ran beside the first.
The script's `utime` of a small file is always kept for earlier tasks, and a change to a large file's time or permissions waits for them.

## What the first version broke

No test failed, but a new script did: a `multiprocessing.Manager` in a task. It asks its socket for its address, which was a private one. It also makes one
folder for the life of its process, and a worker's next call may be an earlier one, for which that folder is missing. The library now gives the address that was
asked for. A worker keeps such a folder on its node, with any socket in it. A lone temporary *file* that a library keeps is not covered.

Keeping the folder then made a job run for ever. When a child process made it, it counted as one that had to be new, and the script found the worker's copy on
the disk that they share. Each attempt chose another name, so no limit on tries was reached. Such a folder is now kept only if it has a socket, and then need not be new.
