# Remaking a lost value without waiting

**The problem.** When four of 16 nodes died with their disks, two of them partners, an ensemble of 94 s took 139 to 229 s. Lineage waited 60 s for the nodes, and then found the losses one at a time.

The wait has reasons. A done task that runs again may repeat an effect, and one that is not repeatable stops the job. A node that is only rebooting spares us both.

| Option | Verdict |
| --- | --- |
| A shorter wait | Jobs that went on would stop. |
| Revive at once, and back out if the nodes return or the result differs | Reviving changes references, checksums and states all over the graph, and nothing undoes it. It also turns tours and bundles off for as long as it lasts. |
| **Run the tasks aside, and revive them only when that has succeeded** | Chosen. Any failure leaves just the old wait, and the revival lasts as long as one commit. |

A remake is one unit, fenced like a [twin](twins.md). Its price is that one worker runs all its tasks, and that it has a second, read-only account of which tasks lineage would revive.
An assertion compares the two.

## What each step gained

Single runs of `python -m bench.failures quarter`, on a busy machine:

| | Seconds |
| --- | --- |
| Before | 229 and 202 |
| Remake what a task or the script is waiting for | 147 |
| And what an unfinished task will read | 135 |
| And what the script still holds | 128 |
| And look in packs that a failed repair has left with a partial copy | 102, and 126 with tests on the same cores |

We had guessed that the chains' states were the loss that mattered. Those cost a few seconds. It was the logs of a sum: nothing asks for one until its batch is complete, and by then each needs
its member's chain again, at the very end of the job.

## Anchors

A state frees the one before it, so a lost state used to take its chain back to the first step. With steps of 20 minutes, the previous state had three copies, and was freed in favour of one with two.

| Option | Verdict |
| --- | --- |
| Three copies at once | Half as much traffic again, for a loss that comes once in 13 days on 800 nodes. |
| A snapshot of all live versions | The master would scan millions of rows, and a tour's frontier is not in any list. |
| **Keep one input of each chain every two minutes, for seven** | Chosen. It gets its third copy by the usual rule. A job's first two minutes cost nothing. |

In the simulator, a chain that lost its 50th state ran fewer than 20 steps again, and all 50 with no anchors. Their cost at full size was not measured.

**Not done.** A sum whose latest total is lost needs all the calls since its anchor. That is too much for one worker, so it waits 60 s as before.

**The simulator's checker** used to allow a done task to run again only once every copy was destroyed. It now also allows that while no node that the world has left alone for 8 s has a copy.
It still allows no stop for that reason.

**Tests.** `tests/simulator/test_remakes.py`.
