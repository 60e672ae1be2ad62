# Twins for overdue tasks

**The problem.** With one node in eight ten times slower, four waves of 10 s took 147 s, for 41 with no fault. [Racing](stragglers.md) had cured that once, and
[was taken out](bugs/rival-attempts.md): a second attempt read the first one's half-written cache, and won. It had relied on a guess that the function had no outside effect.

## Both attempts must be private

Run-ahead has since given us attempts that end before any outside effect. That is not enough. The old bug was the *first* attempt's effect, which the twin only read.
And to cancel the first in the middle of an effect would be a fault of our own making.

| Option | Verdict |
| --- | --- |
| Race only until the run's first [permit](permits.md) | Airtight, and almost no code. But one connection by any task would end racing for the whole run. |
| Ask the first attempt's node when the twin has ended | The twin's outcome would have to be held outside the store meanwhile, and asking and killing would have to be one step. |
| Have the first attempt wait at an effect, until its twin is cancelled | It would lose no work, but needs a way from any of a task's processes to the master. |
| **Fence the first attempt before the twin is sent** | Chosen. If it meets the fence it is lost, but that happens at most once for a function. |

The node sets a byte in the worker's shared table, and then reads another. The worker does the reverse. A first design let the worker end whenever it saw the fence. The node sets that
before it knows that the worker has been outside, so a task could have died between its first effect and its second. Now the first of a worker's processes to come there decides for all.

The mark is for a worker's life, since an earlier task may have left a connection open. A library that opens one as it is imported, in the template, passes no hook at all, so such a job gets no twins.

The master's side is small because a twin has no tasks until it wins. Bundles and tours need nothing new: the node splits a piece off as it fences it, as it would for a failure.

## When

A twin is cheap only while it takes an idle core. Simulated, on eight nodes of four slots with one ten times slower; seconds, for three seeds:

| Twins | 128 tasks of 10 s | 64 chains of ten steps of 2 s, with readers |
| --- | --- | --- |
| Only on idle cores | 57, 55, 64 | 57, 51, 51 |
| Also ahead of other work, when all of a node's tasks are overdue | 63, 73, 66 (no readers) | 56, 64, 72 (no readers) |
| The same, and the overtaken node rests | 60, 59, 65 | 48, 47, 47 |
| **That, but only for long chains** | 57, 55, 64 | 48, 47, 47 |

We expected the second row to be the best. But a twin that wins frees the slow node's slot, which at once takes another task, and the last of those is late when it matters.
Resting every overtaken node kept one that had recovered idle for three waves, so it rests only if tasks are waiting. One seed took 86 s until a twin that was recalled from a queue could be sent again.

With Pareto times and no slow node, 4 of 320 tasks got a twin, and none won. A node whose other tasks were on time needs several overdue ones, and each twin that loses doubles its function's patience.

The slow node's chains in tours now move to other nodes, and it is dealt none.

## Figures

`python -m bench.failures`, in seconds, on four cores of a machine whose load was 75 to 130. Old and new ran side by side or apart, and not in turn. The new runs are of several commits.

| Case | Before | With twins |
| --- | --- | --- |
| `slow` | 98, 145, 148 | 57, 57 |
| `slow-steps` | 60 | 68 with twins only on idle cores; 48 as built |
| `slow-tours` | 141 | 56, 57 |

**Not done:** a node that is three times slower gains little (63 s, against 47 with none), since its twins start too late to win by much.

**Tests.** `tests/simulator/test_twins.py`, `tests/promises/test_twins.py`, `tests/runtime/test_fences.py`.
