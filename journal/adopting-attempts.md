# Run-ahead: the master's side

**The problem.** Scouts make calls before the script does; [run-ahead.md](run-ahead.md) says how. Something has to give the script's
calls those results, and never a wrong one, while thousands of scouts come and go and nodes fail. That is `core/ahead/`.

The invariant: *an attempt changes nothing that anyone can see. It stands for one call at most, and only if all that it was given is equal.*
A guess may not hang or stop a job either, and that turned out to be the harder half.

## Who adopts

| Option | Result |
| --- | --- |
| The script applies a scout's results itself | 0.11 ms for a number. But it is a second way to apply results: 35 of 1,017 table cases were wrong, and 3 still after mending. |
| A key by content, which the worker hashes, so that a future matches its value | Two gaps in the key gave silent wrong answers. |
| **The script's calls take the ordinary path, and the master skips them**, as in a resume | Chosen. None of 1,684 table cases was wrong on a prototype against c57ca8d3. It cost 1.3 ms for a number and 6.0 with files. |

An attempt is a row of the job's own graph, numbered from 2³⁰, in a sparse part of the same files. So it is placed, copied, recorded and
squashed by the code that does that for calls. The price is that every walk over readers meets such rows.

That prototype had one scout at a time, forked again whenever results had come. Each pass repeated all finished steps and gained one: members
with many waits did 710 of 3,840 calls in 45 s, where 12 s would do for all. Its pins, which kept all that the script dropped while a scout lived,
would never have been let go among thousands. **Now scouts pin nothing.** One that is right needs only what the script will need, and so still has.

## Many scouts

- A child counts its versions, blobs, kinds and sites on from its parent's, and the master keeps only each one's own part. A fork costs it four small objects.
- A jailed process cannot connect. So a parent makes a socket pair and hands one end to the master, through one inherited socket. The master
  reads that line only once the parent has said `Forked` on its own, which orders the two streams with no buffer.
- The first protocol pushed `Progress` to scouts, and worked program order out from the tree of forks. It was dropped for one in which scouts only
  ask, and give each call a *place*. A scout then needs no thread, and equal calls can be told apart.

In the simulator, 3,456 members of four 10 s steps, each with a wait, took 90.3 s on 1,728 slots, where 80 is ideal. At most 2,618 model scouts
were alive. The master's logic took 1.3 ms of CPU a call, on a crowded machine, and about half of that was run-ahead's. That is a fifth of a core.
It leaves out sockets and forks. No run had that many real scouts.

## Equal calls

A fingerprint counts the equal calls before it. A scout that skips turns cannot know that count, and finishers arrive in any order. It matters more than
it seems: if each member begins with the same `spin_up()`, every later fingerprint of the member hangs on it. In one such test, 160 of 167 adoptions did.

| Option | |
| --- | --- |
| Count by arrival | Member 5 gets the third attempt, so all of its readers have the wrong fingerprints. Not built. |
| Match by place, and leave the record's name | A resume gives the script other results than it has seen. Planted in the simulator, this is caught. |
| **A provisional name that no call can have, and a rename in the ledger** before the script sees the result | Chosen. A resume does not find an attempt that was never renamed. |

At first a record was renamed when its call came, which cost each call an append. Now the next few in program order are renamed together, with
the names that their calls will get. A wrong forecast must not be renamed again: a crash between two renames could leave a reader beside another
record than it read. So a name that a call could have never changes, and such an attempt is abandoned.

## Resumes

The prototype showed scouts no record. So after a crash, every member that was under way would have been finished one at a time. Now a scout's call
that has a record becomes a done row that shares its extents. With 16 members killed after six of ten steps, the first version still took 15.8 s
in all, because scouts asked for values before the nodes had said what they hold. They now wait 2 s for that, and it takes under 14.

## Promises

An adopted call still cost a round trip, two thread switches and a turn of the master's: about half of a turn that prints a number.
The master now sends the script a chain of the calls that it expects, with their results. The script compares kind, line, argument bytes and inputs,
and settles the call itself, through the same code that takes the master's messages. The master decides all else beforehand, and promises only attempts
with nothing left to check: no undeclared files, no failure, no trial. It may not abandon one until it has seen a call that was not kept.

`python -m bench.adoption` on an idle 32-core machine, in ms of wall time a turn. One commit, with promises and without, three runs of each in turn:

| Turn | Without | With | Calls promised | Plain Python |
| --- | --- | --- | --- | --- |
| Print a number | 1.76, 1.61, 1.74 | 1.05, 0.84, 1.00 | 83 to 88% | 0.12 |
| Write a namelist, and read 20 KB of output | 9.8, 7.2, 8.3 | 8.2, 7.1, 8.7 | 99.9% | 0.37 |

So **with files they gain nothing that can be measured**, though single runs on a crowded machine had suggested 11.8 against 7.3. Why some numbers were not promised was not traced.
The aims were 0.2 and 1. What is left for a number is spread thin: the call itself, following the loop twice, the turn of printing, and a read of the undo log
at each settling. With files, describing the call and publishing its output take nearly all, and no promise touches those.

Settling on the script's own thread met two places that try a reentrant lock to learn whether anyone is in a step. On that thread they succeed. That was found by reading, and no test drew it.

## What "equal" leaves out

The times of input files, the numbers of scratch folders, and the size of an old file that the call overwrites. No scout can know those. A worker says when
either of the first two may have mattered. The rule for sizes is one-sided: the attempt must have been told of one at least as large, and the real one must not be empty.
A resume ignores more, such as whether the old file exists at all. That is sound only because it starts from the same disk, so it was not taken over.
For the same reason a resume could have taken an attempt that adoption would have refused. So an attempt's record has its scout's guess at those files, and a resume compares that.

## Guesses that could have hung or stopped a job

All were found by reading each use of the graph, or by a test that was written for the suspicion. Random faults found none of them.

- Reports that go in bulk had the master's number for their kind, and did not say that they had run early. The checks of undeclared files would have been too lenient.
- An attempt wider than any node went out as a team, by a path that did not mark it as speculative.
- The last few ready calls wait in the master for an idle core, so no node's queue showed them. With endless attempts on every core, the script hung.
  The same went for trials, and for queues that were filled by attempts of a function that is usually brief.
- An attempt that read a lent file made the script's change to that file wait, or stopped the job if the file had changed.
- Scouts' blobs could push out the spare ones that lineage needs.
- An adopted call on a trusted line kept no inputs for being taken back.

## Limits

Attempts start in program order, on idle cores of the job's share, and doubtful ones last. One that has not started when its call comes is dropped, so the call can
be fused. Past a quarter of the window, 128 unfinished a core, or two copies in half of the free disks, spines are held back. At twice that, nothing more starts.

## Not built: freeing the intermediates that scouts drop

A member that makes 50 steps with no wait stores all 50 states until the script gets there, and the limit above then holds run-ahead back. Freeing them looks easy.
But if the script then strays from the scout, it needs one. Lineage would make it again, and a task that is not repeatable would stop the job, all for a guess.

The safe rule is to adopt such a chain only as a whole, once the script has dropped the same versions. It also needs every reader to be free of undeclared
files, since one that is taken back needs its input, and a step that only overwrites its last output has some. That leaves chains of plain objects. The better cure is to let
a finisher's chain go out as one unit, with `Reserve` deciding what to store as it does for calls. That would also let attempts tour. Each is a unit of its own today.
