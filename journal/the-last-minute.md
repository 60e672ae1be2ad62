# The last minute of a large ensemble

**The problem.** On 398 machines, three million calls took 713 s for an ideal of 597. Of the 116 lost seconds, 82 came at the end: 19 in the drain,
27 for a few late chains, and 36 from the last step to the exit. On 800 machines the job is half as long, and each of them counts double.

## What the 32 s after the last step were

[The run's own account](where-the-time-goes/1-members-on-nodes.md) blamed reports and values, in the master and the script. That was half of it. Both were only
about 60% busy then. The machines' counters show a third party: one node had three quarters of its core busy from 666 s to 706 s. It was replaying the sum.

Members that take turns all end together, in any order. So nearly all of the sum's 115,200 logs wait for the last member, and then go through one worker.
The reports wait for those replays too, since they retire in program order. Modelled nodes hide this, as their transfers take no time.

| One accumulator, real workers, logs of 2 kB | For each log |
| --- | --- |
| Logs that lie together in a few extents | 42 to 47 µs |
| Each in an extent of its own, on 12 nodes | 370 µs |
| The real run, by that node's CPU time | About 440 µs |

That node was not profiled, so it is an inference that fetching was its cost too.

| Change | What it gains by itself |
| --- | --- |
| One node fetches the logs as their legs report, and gets the replays (`core/gathering.py`) | The fetches overlap the last steps. Only the simulator shows that: a replay then lacks no more than the last leg's logs. |
| Waiting reports are a column of flags, and not a heap (`core/reporting.py`) | Popping a heap of 1.4 million was two thirds of the master's time for a report. |
| Cached values are cut out in C | It was a quarter as much again. |
| Waiting file times are packed in arrays (`paths/dates.py`) | 300,000 steps enter the timeline in 0.07 s, and not 0.41. At three million calls the script's peak falls from 987 MB to 547. |
| The script does not wait while the kernel frees a master of over 100,000 calls | That wait was 3 s at three million, and the whole exit is now 1.7 on modelled nodes. The master has removed its folder by then, and closed standard error. |
| Arrays of one shape are decoded in bulk | The script's own time for 400,000 results of 2 kB falls from 6.0 to 7.7 s, to 3.2 to 4.3. |

The replays themselves still take 4 s or more for 90,000 logs, on one core. Most of that is Python around each log: two contexts, a decoder, and a file that is opened.

**On 496 real machines afterwards,** the numbers came 20 s after the last step, and the exit 0.7 s after them. The third death fell in that time. In its last 15 s the master was 60% busy and the script 30%,
so neither was the limit. The node that replayed the sum was not profiled, and it is the first thing to look at next.

## Ending members in program order: tried, and left out

If each node took its last turns in program order, the finished prefix would grow all through the last round, and retirement would keep up with it.
This is the real `Rota` on 25 nodes of 64 slots, with the main job's steps of 11 s. Figures are seconds over the ideal, as a mean of two seeds.

| Order of turns | Last step, 2.25 waves | With 8 s of work in order | With 16 s | Last step, 4.5 waves | With 8 s | With 16 s |
| --- | --- | --- | --- | --- | --- | --- |
| **Longest first, by each member's pace** | 20.8 | 27.3 | 33.9 | 20.1 | 23.4 | 28.1 |
| By whole turns left, then program order | 30.6 | 32.2 | 33.8 | 26.1 | 26.4 | 26.6 |
| Early members lead by half a turn | 23.7 | 25.3 | 27.4 | 23.8 | 24.6 | 25.5 |
| By one turn | 25.8 | 27.4 | 28.9 | 23.0 | 23.8 | 24.7 |

The order that helps retirement costs 3 s or more of drain, since slow members no longer go first. It pays only if the work in order takes over 6 s. So that work was made
cheaper instead. A job with large logs, whose replays take 16 s, would gain from it.

The drain's 20 s are the last steps' own lengths: one in some thousands takes 35 s. Better guesses at a member's pace gain little. A weaker prior or a mean of logarithms gains 0.6 s at most.
A member's shortest step gains 2 s, but only because this job's lengths have a sharp lower bound.

## Late chains

One machine was lost four times, and ran a fifth of the steps that others did. Nothing noticed it, since its tasks took their usual time once they had started.
Each time that it came back it was empty, so it was given the longest waiting chains of the others.

Now a node *rests* if it has been lost twice, or has done under 0.4 of the typical node's work between two legs (`core/stragglers.py`). It rests for twice as long as its trouble has lasted, or 32 steps if that is more,
and only if that takes at most one node in 32. Scaling its forecast of work instead would not do: only waiting chains move, and it would keep one for each slot.

With `python -m bench.tours --members 14400 --sick 1`, one node of 100 uses a sixth of its slots, and the ideal is 74 s:

| | Its chains move | Took |
| --- | --- | --- |
| 2dca680b | | Over 94 s in three runs, which were then stopped |
| Comparing rounds of four legs | At 46 s | 101 s. Legs are 12 s apart, and the members that had yet to start needed 47 s. |
| Comparing each leg with the others' latest | At 19 s | 90.6 s, in one run. No other node rested. |

Chains that a death gives back needed no change. They are dealt at once, and are the longest on their new nodes, so they get the next free cores.

## A state that was never stored

A leg does not store a large state that a later turn has used up. If that turn then proves stale, the state has to be made again. With unseeded steps it comes out differently, and the job stops.
That had been found by reading, and a script now showed it: 12 members of 160 kB, one of whose steps reads a file too early. A node's death does not cause it, since a chain starts again from a stored state.

The worker now says when a call has read undeclared files, other than for the permissions of a file that it replaces. Such a turn's inputs are stored, up to 1 MB for each second of the step,
which is about where the master would fuse the steps. That script now finishes. An ensemble that reads an undeclared file in each step pays for it, by storing every state.
