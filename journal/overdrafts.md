# Outputs that overdraw the store

**The problem.** 150 updates of 2 MB on three disks of 48 MB, behind a first task that is slow, once stopped
with "the last of the disk is kept for smaller jobs". On two loaded cores it happened in 1 run of 45, with 33
outputs done and every disk full.

The master lets a unit in by what its kind has written so far. The first wave is sent before anything is known,
so it counts as nothing. If those tasks are slow, as on a node whose workers start late, the others take all the
room first. Then the wave lands in the reserves, and becomes done. A done output can be freed only by its reader,
and the reader needs the reserve to run.

The simulator had a case of this shape, and passed. Its first waves were quick, and its nodes had a simpler
rule for room than real ones. With the real rule and a slow first wave, 12 seeds of 60 stalled.

**Options.**

- *Count the first wave once a size is known.* It does nothing for sizes that change later. Not built.
- *Nodes refuse ordinary outputs the reserve.* That throws away a 20-minute result while the disk has room for
  it, and mirrors and repair would still get in. Not built.
- *Keep such a unit short of done.* Chosen. An output that is over a quarter larger than expected, and comes while
  room is tight, stays stored but unrecorded until there is room or the oldest task needs it. It is given up only if a
  write really fails, the younger half at a time.

That was not all. Each remaining stall had a cause of its own:

| Stalls, each row with those above it | Slow first wave | Sizes that grow fourfold |
| --- | --- | --- |
| Before | 12 of 60 | 0 of 60 |
| Overdrafts wait short of done | 1 of 60 | 1 of 60 |
| A pack is at most a sixteenth of its store. Two nodes had filled, and no pack was small enough to move to the third | 1 of 200 | 2 of 200 |
| A task counts as freeing room only once its inputs are done. A chain ran ahead of a link that could not be mirrored, and each link added an output | 1 of 200 | 0 of 200 |
| A node that is into its reserve counts as less room. It had counted as having room for whatever it held | 0 of 300 | 0 of 300 |

The counts are too small to rank the last three; each was read from the trace of a stalled seed.
On real processes, the case that had stalled then passed 89 times of 89 on two loaded cores. At its old rate that proves
little, so there is also a test with a slow first wave, which 0.2.0 fails.

Idle workers keep their last inputs mapped or unpacked, so a freed value can hold its blocks for a minute. A node that
runs out of room now ends them. That was found by reading, and its gain was not measured.

**`--store-size`** only told the master when to hold tasks back, and the oldest task may always run, so a node with a limit of
40 MB held 250 MB. The limit is now a second disk under the same rules, and that node holds 36 MB. It counts what the files
take: whole pages, values that are still arriving, and dead pages until they are punched. Each write is also taken off the last
measurement, since a small disk can fill between two.

**Freeing** opened each dead file, unlinked it, and left the slow last close to a thread. 1,600 values at once passed a limit of
1,024 descriptors, and killed both nodes. Renaming files into a bin needs no descriptors, but the bin would be as unbounded in bytes.
Now 32 closes may wait, and past that the caller unlinks for itself.
