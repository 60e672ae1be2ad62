# A lost node's long tasks start at once

**The problem.** One wave of 30 s on eight nodes of four slots took 61 s if a node died at 6 s. The four lost tasks waited for a slot, and none came free until the wave had ended.
A wave of 20 minutes on 800 nodes meets about seven deaths, so that would be the usual case.

| Option | Verdict |
| --- | --- |
| Keep a few slots idle | Every run pays, and a wave that just fits takes two rounds with no fault at all. |
| The spare queue that trials and replays use | It is outside the nodes' fair shares, and its units do not outlive a lost master. |
| **Overbook the ordinary queue** | Chosen. The task is charged like any other, so the next slot that comes free stays empty, and other jobs lose nothing in the end. |

Tasks that sleep lose nothing by sharing cores. For tasks that compute, five on four cores should end at 6 + 24 × 5/4 + 6 = 42 s, and with 64 slots the cost is under 2%.
A node of one slot gains nothing.

## Three forms

1. *Remember the dead node's long tasks, and send those.* It missed readers on other nodes that were squashed with the dead node's unstored outputs: 7 tasks were ready, and it knew of 5.
   One run in three took 62 s. We think that an untimed follower counted as long there, and so took the list over its limit.
2. *For 3 s after a death, send all ready tasks, if they are few.* That was a loop of its own beside the dispatcher, and so escaped the bound on a round. The simulator's full master then left a stored
   unit unrecorded for 12 s, against a limit of 5. On a half-empty cluster of 800 modelled nodes it sent 44,000 units in one turn.
3. *For those 3 s, raise each node's limit, and let the ordinary round fill it.* Chosen. It is the shortest too.

The first node-side check let a task start beside a team, which has all of a node. The simulator found that.

With many tasks still to start, nothing is overbooked: it would only move work from one end of the queue to the other.

**Figures.** `python -m bench.failures death` took 60.7, 61.5 and 61.8 s before, and 36.7, 36.3 and 37.1 after. Tasks that compute were not timed: `--burn` needs 32 free cores.

**Not done:** a wave that is slightly too wide for the nodes that are left, long after the death, still takes two rounds.
