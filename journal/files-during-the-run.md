# Files that appear during the run

**Problem.** Files reached their folders only at a sync or at the end. On eight real machines that was 19 of
`members`' 56 s. With 13 MB a second kept on each of 16 slots, a run reached 69% of ideal, where Dask had 91.
Ctrl-C left nothing.

## Options

| Option | For | Against |
| --- | --- | --- |
| Publish as a sync does, from a thread | Least code | Whether a path is pending decides how a call is described, and whether `os.replace` is a task. A resumed run would make other calls, and run done tasks again. Not built |
| Publish every so many calls | The same in every run | It waits, and does nothing while the script is blocked. Not built |
| **Put the file on disk, and leave its entry pending** | No call depends on timing | Two halves, and a list of what calls must not see |

The thread cannot take the table's lock, which a sync holds while it waits. It takes the disk's, and the call path
pays one attribute test for a rewritten path: each side writes its own flag before it reads the other's.

It asks only for a path's newest version, takes no reference and never starts lineage. So fusing is as before,
and a resumed script that passes freed versions does not remake them. A path that is rewritten after it was shown
waits twice as long each time. The test allows 12 fetches for 300 writes in lockstep.

How far it may go is how far standard output has gone: both stop at a failure that the script has not survived.

## What went wrong

- Folders made for shown files changed snapshots, listings and the lifting of `mkdir`. `hidden.py` hides those
  that hold nothing else. Resumed runs had the same fault, for folders that an earlier run had made.
- That check itself listed a folder while the hooks were on, which was a sync. It showed only as calls that a
  resume did not recognise.
- A call's description has the unusual permissions of a pending path's old content, which showing replaces. So the
  entry now keeps them. The promise check found that, in two of 12 jobs that resumed with an input of mode 600.
- A resume fetches the version of a folder that the last run put on disk. One that was only shown had been freed, so
  lineage ran, in one of 15 jobs of the next check. Shown folders are now kept like synced ones.
- A shown file in a folder that the script then removed came back at the end, as an earlier run's leftover.
- A run that is stopped while it holds its lease blocks the next one. That was rare, and became common. The heads
  are now asked before the locks are taken, and a stopped holder on the same machine is woken for that one
  step. One on another machine still has to be woken or killed.

## Small files

A looked-for path needs its state in the journal before its rename, which cost two syncs and a ledger note each.
A batch now builds all, syncs once, notes once, and renames. 2,000 such files took 6.6 ms each against 16.2, in turn,
at a load of 55 to 75 on 32 cores. A plain new file skips the checks that only a journalled one needs.

Small files have not come back to 0.2.0's cost, and showing them adds to it. The script's user time for each of
3,000 files on tmpfs, in µs, from one run each at the same moment, at a load of 100:

| | 0.2.0 | Before showing | With it |
| --- | --- | --- | --- |
| Written by a task, then read by the script | 157 | 220 | 293 |
| Written by the script, then read by a task | 167 | 290 | 303 |

A profile showed no one cause. Each shown path is now handled twice: once to put it on disk, once to leave the table.

Each system call of the thread gives up the interpreter's lock. So behind a script that computes in pure Python,
files should appear at some tens a second, and catch up when it waits. I did not measure that.

## The tail of an ensemble

`members --size=768 --steps=25` keeps 20,000 files of 73 kB. On eight real machines with no shared file system it
took 130 s when each file was streamed through the master (4 ms each), and 59.5 s once versions under 1 MiB went in
batches. Its tasks ended at about 40 s. Files appear in program order and every member ends late, so most were
fetched only then: 16 s, or 0.8 ms each. Before that the script's process had been idle for 20 s.

Now the master names the small versions that are done. While the script is idle, the thread fetches those and
writes them into the staging folder, so their turn costs a link. A plain staged file also skips the temporary name.
`bench/held_files.py` holds 4,000 such files behind one slow task. Old and new ran side by side, on two local nodes, at a
load of about 85 on 32 cores. This has not been measured on real machines.

| After the slow task, µs a file | Wall | The script's CPU |
| --- | --- | --- |
| Fetched in their turn | 993, 1,214 | 510, 498 |
| Written ahead | 200, 221 | 133, 132 |

Files that end in the last seconds, or behind a script that is never idle, cost what they did.

The master's look at undone versions took 8% of its core. It is now held to 40,000 a second in place of 200,000, so
it should take a fifth of that, and a done version among 20,000 is noticed within half a second.

Two changes were built and left out, since the noise hid any gain:

| Change | Without | With |
| --- | --- | --- |
| A second thread fetches the next batch while this one is written. Wall µs a file with no writing ahead, five runs | 1,291 to 1,913 | 1,110 to 1,855 |
| A small input no longer flushes the batch of calls. User µs a file, eight runs | 249 to 316 | 227 to 322 |

The first may pay on a real network, where the wait is longer.

Tiny files still cost more than on 0.2.0. In user µs a file, from three runs side by side, an output took 207 to 262
(238 to 290 before this change, 133 to 184 on 0.2.0), and an input 354 to 376 (338 to 388, and 173 to 212).
In a profile of inputs, 14% went on deciding whether the script's own `write_text` must be lifted, and 11% on
whether an undeclared writer must be awaited. No other new part stood out.
