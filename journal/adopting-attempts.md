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

So **with files they gain nothing that can be measured**, though single runs on a crowded machine had suggested 11.8 against 7.3. The aims were 0.2 and 1; see [below](#what-an-adopted-call-costs).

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

A call waits for its own attempt for ten times the function's usual length, and then runs by itself. An attempt that was given a wrong undeclared file may never end, and
nothing shows that until it does. Running the call beside it would lose nothing, but one row cannot be in two units with different gifts.

I also tried to stop doubtful attempts that lie outside the job's share. A node lowers a job's share only as its units end, so the master has no sign to go by.

[freeing-what-scouts-drop.md](freeing-what-scouts-drop.md) is about their states, and [relays.md](relays.md) about the memory of scouts.

## What an adopted call costs

A profile of the script's wall time, for a turn that writes a namelist and reads an output:

| Share | | Now |
| --- | --- | --- |
| 18% | Making the namelist, with a sync of the undo log for up to 20 new names a second | The same |
| 16% | Asking the heads before each publishing | Their word may be 0.1 s old. One round of publishing could always take as long. |
| 13% | A sync for the output's name | A lone name goes by the rule for the script's own. |
| 7% | Waking the thread that sends calls | Kept calls go when half of the promises are used, or after 0.1 s. |
| 5% | Sending the namelist at once | A small blob goes with the next message. |
| 4% | Making a file to read the folder's clock | The same |
| 3% | Reading the undo log at each settling. It was 20% for a number. | Its length is mapped. |

They were not timed one by one, and calls and publishing became cheaper at the same time. `python -m bench.adoption --seconds 6` on an idle 32-core machine, three runs of each in turn,
in ms of wall time a turn. Both aims are missed:

| Turn | Before | After | Aim | Plain Python | Calls promised |
| --- | --- | --- | --- | --- | --- |
| Print a number | 1.23, 0.89, 0.98 | 0.47, 0.41, 0.50 | 0.2 | 0.12 | 99.8%, from 84 to 99.5% |
| Write a namelist, and read 20 KB of output | 9.8, 8.2, 8.8 | 2.6, 2.4, 3.4 | 1 | 0.4 | 99.8% |

The script now hardly waits: all but 0.2 ms of each turn is its own CPU time.

**Why one call in five was not promised.** I first took it for the script catching up with its scout, since a slow script showed none. But the share was four in five exactly,
in six runs. A chain began with four promises. A quick script used those up before the master had heard of the first, and the miss set the length back to four. A miss now halves it.

**Short tasks.** A spine asked the master before each turn, so it made one call for each of the master's rounds, and nothing behind it was ever batched. An answer now gives it credit for
half of the queue. Tasks of 4 ms on 16 slots and four crowded cores went from 522 and 542 calls a second to 740 and 759.

**A spine that writes files got ever slower**, from 144 turns a second to 113 on real machines. Each turn scanned the view's whole table twice, and that table only grows. The live
changes are now in a list. Nearly half of the spine's system calls were two searches for open files, which only the script needs.

What is left for a number is about 600 calls of functions, none over a tenth. The largest part is pointing standard output at the spool and back, for each turn. Leaving it there
would lose a line that the script prints just before it crashes, so that stays.

## On 1,728 real slots

`python -m bench.adoption.scale`, with 18 waves of 10 s tasks, one run each, and right output and files:

| Each member | Share of achievable | The script, its scouts and its master |
| --- | --- | --- |
| Prints one call's result | 93% | 0.15 GB |
| Waits after each of three calls | 86% | 0.4 GB |
| Writes a namelist and reads an output, before the spine was mended | 67% | 0.55 GB |
| The same afterwards, with all workers on one 32-core machine, and only 10 waves | 84%, with the slots full until the drain | 0.33 GB |

## Counting

An attempt's time counted towards the ideal when it ended, so a run that wasted most of its cores could report full speed. It is now taken off when the attempt is abandoned, and
charged to the cause `guesses`. `tessel cost` was right, except that it counts an attempt as lost if only a later run takes it.

## Undeclared files in the simulator

`--file` adds one that the script rewrites and tasks read and write. Scouts give it, rightly or not, and a model of the script checks each report and has stale calls taken back.
It found no fault in 240 seeds. It catches a promise of an unchecked attempt, when that is planted.

The seeds without it caught a clash with other work: a killed run's running task could be adopted for a call that was waiting for an attempt, which then had two results.
