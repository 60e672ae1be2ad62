# Plans for new paths, and their steps in C

## The problem

The script's cost for a call had become the limit of both full-size jobs. On 800 nodes the ensemble's 39 µs made a ramp of 26 s in an ideal 297. The
study of 40 TB, which has a new scratch file for each step, took 139 µs and could not pass 59% of its ideal speed.

## How it was measured

Both scripts ran as they are, with steps that slept through the loop, for 130,000 to a million calls. A timer's handler in C noted the main thread's
stack 2,500 times a second, weighed by its CPU time. `perf` gave the shares of native code, and a build with a cycle counter around each check
gave the guards' shares. The machine was shared, and one run varied by a fifth. So most gains below are differences between profiles, scaled by
functions that had not changed, and are good to about a third of their size. The totals are from another machine.

The ensemble's call took 28 µs there. Other threads added 1.7, and the collector under 1. So nothing competes much with submission: tasks retire in
program order, and few have by then. The cost at a million calls was the same, but for 0.7 µs of zlib for the log of copies.

## What each step gains

CPU µs for a call.

| Step | Where | Gain |
| --- | --- | --- |
| A plan describes a path that it has not seen, where the call took the general way | 40 TB, `kept` | 9 of 117 |
| A scratch path holds its text and claim in a list. As a tuple they counted as one that the task might return, so each call made a record of its own, and swept the last | 40 TB | 17, and 6 more in the collector |
| A scratch folder that nothing has named is not sought on disk | 40 TB | 11 |
| A description takes fewer frames, asks for no directory for scratch paths, and tells the observer without `ctypes` | 40 TB, `kept` | 5 |
| Entries and names of paths are hidden from the collector | 40 TB, `kept` | 2 to 3 |
| The plan's own steps are in C | All | 1.3 |
| So is the sender of light calls | All | 0.8 |
| Guards read attributes where they last were | All | Under 0.5 |
| Libraries' arrays are frozen | With xarray, SciPy, netCDF4 and pyplot | The looks fell from 13% of the call to 3% |
| A new arena of objects gets all its pages at once | The same | Scans of written pages fell from 23 to 7 in 1,000 calls, at 130 µs each |
| Lines that use files go by number, since a code object's hash walks all that it defines | `namelist` | 20 frames of 784 |

The two pieces of C replace their Python, and only put Python's parts in order.

One thing is given up. A task that returns the text of its scratch path now returns a copy, and not the script's own string. An `is` between the two is
refused, with the advice to use `==`, where it was true. To keep that would cost each such call a record of its own, at about 6 µs.

## All together

Three runs in turn with `248c519b`, on 32 cores, in the order of the runs. The host held the cores back for 100 to 200 s in each of the first two pairs, and
not in the third. The figures are the script's CPU µs to submit a call. The first three rows ran side by side, and then all the cases.

| Script | Before | After |
| --- | --- | --- |
| The ensemble, 260,000 calls | 62 / 63 / 46 | 58 / 40 / 37 |
| The same, with `stack`'s imports | 105 / 111 / 77 | 74 / 46 / 48 |
| The study of 40 TB, 108,000 calls | 203 / 207 / 146 | 108 / 79 / 81 |
| `tiny` | 22 / 24 / 14 | 21 / 22 / 13 |
| `loop` | 63 / 91 / 60 | 73 / 79 / 70 |
| `study` | 52 / 64 / 57 | 62 / 62 / 61 |
| `stack` | 167 / 165 / 113 | 132 / 134 / 117 |
| `kept` | 223 / 256 / 188 | 216 / 220 / 184 |
| `namelist` | 2,841 / 3,343 / 2,262 | 3,107 / 3,523 / 3,158 |

In the quiet pair the three long loops gained 19%, 37% and 45%. **The short cases show no gain, and every aim is missed.** `namelist` was slower in all three
pairs, and `loop` and `study` in two, though they enter no more frames. The newer commit has other changes too, and the cause was not found.

## What stands in the way

**The ensemble's call is flat.** Of about 24 µs on the shared machine:

| Part | µs |
| --- | --- |
| Eight system calls: six signals' handlers 1.4, the directory 0.9, the output's length 0.7 | 3 |
| The guards' other 75 checks | 2 |
| The log of copies, and sampling the dict | 4.5 |
| Encoding, and the record of strings | 3.5 |
| Batches and drops | 2.5 |
| The table of paths, and the marks in the undo log and the output | 3 |
| Wrappers, the plan, the future and the script's own lines | 5 |

A line of bytecode takes 0.1 µs here, and a check that is only three loads takes 20 ns. That suggests that a call touches more than the first-level caches
hold, though this machine has no counters to show it. It would explain why moving steps to C gained only 60% of what their lines had cost. To move all the
rest would gain about 5 µs, for a second copy of the logic for copies and paths.

| Not built | Would gain | Why not |
| --- | --- | --- |
| Testing the signals' handlers once for a batch | 1.4 | A handler could come and go between two tests |
| No event in the log of copies for a call with only atoms and paths | 1.2 | `joins_for` and the workers' reports expect one for each call that is not bare |
| Compressing that log on another thread | 0.7 | A scout's fork would wait for a thread that it lacks |

**`namelist` is hardly changed.** On the shared machine a third of it was ext4's search for an inode that had not been deleted lately. The rest is
the thirty parts of [before](small-files-in-batches.md), with 180 system calls. Only a design in which an operation is judged once, from one status, nears the aim.
**`kept`** now spends most of its time on retirement, which was not touched.

## Wrong guesses

- That the guards were slow for their look-ups. Two thirds of their time was system calls, so reading by offset gained a quarter of the 1.7 µs expected.
- That freezing arrays gains nothing, as the last attempt had found. They had never stayed frozen: to ask an array for its buffer counts a
  reference, and that write thawed it. Each call compared 114 kB of cells, nearly all of one table, and pushed the rest out of the caches.
- That a plan should test its first guard again after a description. The general way does not, and the budget's test showed two looks at libraries for a call.
- That to describe a call twice is harmless. The first description takes a new snapshot of a path that the call updates, so after a plan's miss the second
  had lost that a task wrote it. Scouts then differed from the script, and a loop with run folders became serial. Plans no longer describe such paths.
  A `WriteFile` that has to be read, as one with a hard link does, lost the same mark, and was mended later.
