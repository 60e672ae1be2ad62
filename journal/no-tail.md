# No tail after the last step

**The problem.** On c57ca8d3 the main job's script got its numbers 38 s after the last step, of 169 s in all. At three million calls,
they had not come after 427 s. And 400,000 results of 2 kB took 54 s to reach the script, and 30 s to reach one task.

## Reports

A step that writes over `history.bin` reports that it has assumed the old file's permissions. The script must check that in program order,
and results wait for it. Since members take turns, the first ends only with the last, so nearly all reports come at the end. Each took 120 µs.

| Change | For each step |
| --- | --- |
| Bytes that have passed once need one comparison (the prototype) | About 25 µs. The tail fell from 33 s to 3 on paper |
| The same, but in program order, within the batch's check | On real machines, 8 µs in the retirer and up to 7 in receiving; 4.7 s of tail |
| The master sends equal reports in a row as one, and the script compares whole columns (`core/reports.py`, `routines.py`) | With the next row, 1.8 to 2.8 s of tail on modelled nodes |
| Files' times that are all older than an earlier task's enter the timeline as one stretch (`paths/dates.py`) | It was 13 µs, a third of the script's last seconds |
| A run that has not failed does not scan its replaced versions as it ends | It was 2 µs |

On 398 machines, with all of those, three million calls still had a tail of 32 s. Script and master were each about half busy, and a third of the script's samples
were in decoding messages. Two changes followed, whose gain has not been measured: a master that has filled a message of reports goes on at once, where it
waited for the script's answer or a tick; and a run's inputs travel in one list, not in one for each task, which the garbage collector had to track.

The prototype took routine reports out of the queue ahead of the earlier tasks' checks. It could so compare with the mode that a taken-back
attempt had left. It also kept at most 1,024 routines for good, and learned each only after its batch, which is useless for a path for each member.
Now nothing is remembered between batches: the first report of its kind gets the full check, and its repeats follow it.

Not tried: having the first members end early, so that reports flow all along. Turns that start at half the time left cost one point of speed, and at 0.7, six.

## Modest results

A value over 1 kB had an extent of its own: a row, a ledger entry, and a request of 135 µs.

| Option | Verdict |
| --- | --- |
| Raise the size of *small* versions, which share their unit's first extent | No. That extent passes through the master, and a 9-byte result that is kept would keep its 2 kB neighbours alive |
| Ask for many extents of a pack in one request | Not built. It leaves the master's and the ledger's cost for each |
| **Outputs of 1 to 16 kB share extents of up to 128 kB** (`node/sharing.py`) | Those of one size go together, since they are mostly one function's, and die together |

The cost: an extent lives while any version in it does, so a script that keeps one such result in 64 may keep the room of all.

Results of 2 kB, on three real nodes and four cores; three runs each, in turn, in seconds:

| | 100,000 to the script | To one task | 400,000 to the script | To one task |
| --- | --- | --- | --- | --- |
| a72bc777 | 16.0 to 17.5 | 8.7 to 12.6 | | |
| Now | 1.7 to 2.9 | 2.8 to 4.4 | 6.0 to 7.7 | 9.3 to 10.4 |

The target for 400,000 was 5 s. For the script, the bytes cross TLS, the master's disk and the decoder one after another. For a task, about half is the
worker's: it decodes 400,000 inputs, and encodes them twice more to check that they are unchanged. A quarter is the script's walk over the list of futures.

## Later: inputs in bulk

Each input of a task had an object of its own to watch it, and the list around them was encoded twice. The script decoded one batch of a sync before it asked for the next.

| Change | What it is for |
| --- | --- |
| From 64 inputs on, atoms and modest arrays are read an extent at a time, and kept in one table (`Simple`, in `worker/versions.py`). Each array's checksum, shape and type are still compared afterwards | The worker, which took 25 µs an input and now takes 8 |
| The list that holds them is compared by address | A fifth of those 25 µs |
| The search for fields with modes passes over a list of pending results | A third of the script's part |
| A `Fetch` names the next batch, and the master gets that from the nodes while the script decodes | The script, which waited for two thirds of the time |

Those shares are from profiles. The changes were timed only together, on three real nodes and four cores, and not in turn with the code before them:

| 400,000 results of 2 kB | Before, in the table above | Now, two runs | Target |
| --- | --- | --- | --- |
| To the script | 6.0 to 7.7 s | 4.3 and 4.1 s | 5 s |
| To one task | 9.3 to 10.4 s | 5.3 and 4.6 s | 5 s |

For a task, the script's walk takes 1 s and the worker 3, one after the other. Results that are dicts or tuples still go one by one.

**A mistake on the way.** A local variable held the task's arguments while their references were counted. So a task that returned its list seemed to have kept nothing, and the script got a copy.
No test had 64 inputs and did that. Running the cases about sharing with the threshold set to 1 found it.
