# Whose change was it, when the watcher is lost too

After a loss of power, a name born within a second of the last beat was moved away as the job's, and shared temporary folders were
skipped since that would take others' files. Any change up to 2 s after the last beat, or 60 s before a reboot, passed for the job's.

## New names

| Option | Verdict |
| --- | --- |
| Sync each record first | Exact, at 0.4 ms for a call of 0.03 ms. A loop of them would miss the bar of twice the plain time. |
| An attribute on each new file | `copy2` copies it, NFS lacks it, and the commit must remove it. |
| Always ask | Nearly every loss of a busy job would need a person. |
| **Sync up to 32 names at once and 20 a second. Past that, say durably that the run is in haste** | Chosen. Outside haste, a name with no record is not the job's. One of this account's that was born in haste is asked about, in any folder. |

Tessel's own outputs are logged a round at a time, so they cause no haste.

## Changes of logged paths

Before a change, the observer syncs a lease of half a second, or eight times its last sync more on a slow disk. A change later than both the
lease and the last beat is not known to be the run's, and the resume asks. So an idle job has no slack at all. Another file system's clock
is measured, with a file in its store, and no longer given 2 s.

This costs a question where there was none: a C stream, a mapping or a static program writes with no call that takes a lease. If one
is writing as the run and its watcher die together, the resume needs `--undo`.

## What no rule can tell

Take two histories. In one, the job writes `2` to its new file. In the other it writes `1`, and someone else replaces that by `2`. The
machine is lost before any of its memory has reached the disk, apart from the file. The disks are the same, so a resume must treat
them alike. To ask in both is to ask after every lost machine, about every file that the job wrote, and the user knows no more than
Tessel does. Only a synced record after each write could part them, and a loss between the write and its record brings the pair back.
So the resume undoes, saves what was there, and says that it could not tell.

That proves a limit only for a change after the last beat. A model-run review made one 6 s after the job's last write and 6 s before
the loss, and it too was undone with no question. After a kill of the script alone the resume asked, so the machine knew, in its table.
So the watcher now *inspects*: it asks that table about all of the run's paths, and syncs the answer with the time at which it began. After a
loss, the resume asks about those paths, and about any change later than both the inspection and the lease. Inspections come each second, or
after twenty times their own CPU time in a job with very many files. What is left, `edit_as_machine_is_lost`, is the pair above: a change after the
last inspection, while the job holds a lease. Asking about all of those would stop every resume of a job that was writing as its machine was lost.

## `killed_in_last_instant`

The design called this impossible: a process must remove its "finished" note and then exit, and a kill between leaves the disk of a
clean end. That guess was wrong, since another process can remove the note. The script's last act starts a witness that traces it.
The kernel reports an exit to the tracer first, so the note goes after a real exit and before the parent hears of it, and stays after a kill.

| Other ways to learn the status | Verdict |
| --- | --- |
| A wrapper as parent | It has a last instant of its own. |
| `/proc/PID/stat` of the zombie | The shell may reap it first. |
| `pidfd`'s exit code | Needs Linux 6.15, and the parent hears at the same time, so a batch system ends the witness first. |

Where tracing is forbidden, or the script is a container's first process or is traced already, no process can act between the exit and
the parent's hearing of it. The note must then go before the exit, which leaves the pair above, or after it, which leaves it behind
whenever the batch job ends promptly, so that every second job would be refused. There the gap is two `rmdir` calls.

## System calls that pass no hook

| Option | Verdict |
| --- | --- |
| Trace every program | 266 µs for 114, and setuid programs break. |
| A seccomp filter on the caller's address | It outlives `exec`, where addresses change. |
| Search for the instruction's two bytes | With filters on their neighbours, still `gcc`, and 32 of 709 libraries. |
| **Decode from 256 bytes before each** | Chosen. It finds the 526 calls in libc that `objdump` does. |

A program with such a call that may change a file is traced. A library cannot be, in a running Python, so the resume scans those that
were loaded, and asks if one has such calls and any file changed with no record. Of 1,304 libraries here, only libc, the loader and the
sanitizers have any. In a library, a call whose number is computed does not count, since OpenMP's locks look so. Counting those where a library has no locks
was tried, and caught `libcrypto`, whose code has tables in it. That is the stated limit on inline system calls.

## Costs

All at a load of 30 to 60 on 32 cores.

| | 0.3.2 | Before | After |
| --- | --- | --- | --- |
| 2,000 outputs over old files, in turn (s) | 3.5, 3.5, 3.0 | 11.0, 10.1, 9.5 | 6.6, 5.4, 5.7 |
| `bench/undo_log.py` on tmpfs, times the plain time | | 2.33 to 2.45 | 1.71 to 1.89, and in another batch 1.87 to 2.14 |
| The same on ext4 | | 1.18 to 1.90 | 1.04 to 1.70 |

Setting an old file aside took three syncs, at each call, so there was no round to share them. Its place in the store now spells its path,
so the rename needs no record: the script makes 55 syncs in all. The rest of the gap to 0.3.2 is not syncs. On tmpfs, the gain is from
remembering the last folder's real path instead of reading it from `/proc`.

Changing two records of a 2 GB netCDF file keeps 2,236,416 bytes for 2,097,152 changed, and takes 21 to 34 ms, not 7.
