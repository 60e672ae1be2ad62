# Attempts that outlive their master

**The problem.** A node dropped all its units when its master's connection closed, and that takes 5 to 6 s of
silence. Eight tasks of 40 s took 71 s if the script was paused for 20 s, or killed at 30 s and run again at once. With
20-minute tasks on 51,200 slots, one such break wastes about 8,500 core-hours. It was simple, and the promises rested
on it: a master assumes nothing of a node that it has lost.

## Options

- *A longer silence before a node gives up.* It helps only with short pauses, and slows the finding of dead masters. Not built.
- *Resume the session.* Both ends keep numbered messages and replay them. That serves the same master only, and a kill is
  the commoner case. Not built.
- *Nodes go on writing and mirroring packs, and the next master takes the packs over.* Outputs would have two copies sooner.
  But the new master would have to learn packs of an older epoch, with their partners and what was mirrored, and "a pack
  that the ledger does not know is garbage" would stop being true. Promise 2 rests on that. Not built.
- *Nodes hold outcomes back, outside the store.* Chosen. An orphan has had no effect. When it is adopted, its outcome takes
  the ordinary way: the new master's pack, a partner, the ledger. Commits, copies, the ledger's format and the script did
  not change. The cost is that a held outcome has one copy, in memory or unsynced, which is all that a running task has.

One mechanism serves a pause, a partition and a restart, because the same master treats a node that reconnects as a
new one anyway.

## What must match

Fingerprints say which calls an offer is for. They are not enough, since a task that runs twice may give two results
under one fingerprint. A record settles that by its order in the ledger. An attempt has no place there, so it is compared
by the checksums of what it read. That is also more generous: if a lost input comes out the same, its reader is kept.

The digest also has the exact arguments, the inputs' order and the limits. Nobody knows yet whether a running task will
turn out to depend on its scratch folder's number. And a user who raises `timeout` must not get an attempt with the old one.

A unit leaves out what nothing else can read. So adoption waits until the script has dropped those versions again.

The master translates version numbers, and the node keeps the first run's. So an attempt can pass through any number
of masters, and workers know nothing of it.

## What went wrong

- **The environment.** Fingerprints are salted by the ledger's note of the run's variables, and that note goes with the
  first append. A run that is killed during its first wave has appended nothing, so the next run had the same salt whatever
  its variables, and adopted a result from another environment. No seed could show it, since the simulator has no
  variables; we found it by listing what a skip checks. The digest now has the variables themselves.
- **Ended, but not recorded.** The first design kept only what was running. But a paused master's nodes go on storing for
  5 s, and heads can be out of reach for minutes. So a node remembers each outcome of 0.5 s or more until it hears that the
  ledger has it, and takes it back out of the pack when the connection ends.
- **Inputs that vanish.** A later call of a unit may read a blob, and blobs go with their master. Deferring the node's frees
  would have risked erasing a pack that it had since come to hold. The worker opens the files first instead. It did so
  before the view had been told to pass over them, so they counted as undeclared reads, and fused units ran twice. The
  promise check found that.
- **The first two nodes back.** After a pause all nodes are lost at once, and work would go to the first two that
  reconnect. The master now waits for the others, for 6 s at most.

## Who waits for whom

Each wait is bounded by what it may save. A task waits for an incomplete offer for as long as that had run, and at most
30 s. An orphan keeps cores that another unit wants for as long as it had run, and at most 5 minutes. A fixed minimum
would make anyone who kills a script at its start wait for nothing. Stopping orphans with SIGSTOP would free cores and lose
no work, but not their memory, so it was not built.

A node that returns to a master which has already sent its task elsewhere gets the task back, if its attempt is older. That
happens once for each task, or a flapping node could hold one up for ever.

An attempt that fails under a later run is tried again. The user may have killed the script in order to put its cause right.

## Figures

`python -m bench.outliving`, 8 tasks of 40 s on four nodes of one loaded machine, one run each:

| Tasks | Killed at 30 s: 0.2.0 | Now | Paused for 20 s: 0.2.0 | Now |
| --- | --- | --- | --- | --- |
| Plain | 71.2 s | 41.2 s | 71.0 s | 41.4 s |
| In fused chains | 71.4 s | 41.5 s | 71.5 s | 41.4 s |
| With files | 71.3 s | 41.3 s | 71.2 s | 41.1 s |

All eight started twice before, and none does now. In the simulator, 6,400 offers from 100 nodes cost the master 66 µs each,
so about 3.4 s for 51,200. Each unit now carries 8 bytes a task. The master's time for a tiny task, about 8 µs, did
not change by more than the noise of a loaded machine, which was a tenth.

Of 3,000 simulated seeds, most with only the faults of masters, one failed, for an older reason: between a revocation's
landing and the master's hearing of it, a sync could be given a revoked value. The master now delivers nothing once it has given up.
The freeing of synced values was switched off for those seeds.

## What is still lost

- Standard error that was on its way to a master as it died. Sending it again would show it twice after a pause.
- A running task that has read an undeclared file which the resumed run writes anew: an earlier task's undeclared output, or
  the script's own. The worker hashes such a file at the task's end, finds that it has been replaced, and cannot vouch for
  what was read. The task is adopted, ends, and runs again, which is later than if it had not been adopted. An early hash
  would not do, since the task may open the file again while it is being rewritten.
- Lanes of crews, bundles' pieces that had been handed over together and not recorded, and done tasks that lineage was
  running again.
- Everything on an embedded cluster, whose nodes end with the script.

## Passing on to a later run, again

Adoption by a later run [was taken out](bugs/tasks-beside-the-next-run.md), since old tasks ran beside the new script's lines. A killed script then cost a wave: 57, 65 and 97 s for tasks of 30, on a busy machine. It now takes 30.5 s, in one run of `python -m bench.failures script`.

| Option | Verdict |
| --- | --- |
| Stop old tasks with a signal, and wake each when its call recurs | It would still have to know what a task has done, and the slots would idle while the script replays. |
| Have the script check their undeclared reads, as for a skipped call | A resumed script usually writes those files again, so most would be found stale, and only at their end. |
| **Keep only those that have used no undeclared file and have not been outside, and [fence](twins.md) them** | Chosen. They can neither see the new script nor be seen by it. |

The calls must have the same numbers in both runs, which holds unless an earlier line's calls were edited. So nothing is renumbered, which was a third of the old code.

A declared namelist that the script writes again has a new time, which at first spoiled the match. Times now count as they do for a skipped call.

With a `PYTHONPATH`, none of the benchmark's tasks was passed on. We blamed imports, but it was Tessel's own look at each of those folders, in a worker's first call of a function.

**The cost.** A task that first uses an undeclared file, or goes outside, late in its run is given up only then. It ends later than if it had started again at once, by the time that it had left.
Tasks under 2 s are not passed on. After `kill -9`, kept tasks hold their cores until another job wants them, as after a lost machine.

The simulator with run-ahead found that an old attempt and a scout's could both stand for one call. The scout's now has the call.
