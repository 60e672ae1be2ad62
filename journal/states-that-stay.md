# Large states and histories stay on their nodes

**The problem.** With fields of 1 MB, 100 machines sent 0.9 times the bytes of the histories that they made. Only the logs, a twelfth, had to move.

**How it was found.** A hook in the master counted each stored output by its function, by the way that it came, and by whether its readers were in the same unit.
The job was `bench.fleet terabytes` on 4 nodes of 8 slots, with tours allowed on so few cores: 107 members of 12 steps, with a sixth of the histories summed.
The four cores were shared with other work, which showed the first cause.

| Cause | Mend |
| --- | --- |
| A reader that took over a twentieth of a step left the chain, and so did one that had never run. On a busy core a 5 ms reader takes that long. Its history was then stored and sent, which made the core busier still. | While the chain has time to spare, such a reader joins it, as a turn of its own. It may take 1 s for each MB, as in [fusing](fusing.md). |
| A leg took every chain's finished turns, so each chain's news stored all the states on the node. A log that a replay waited for brought a leg every 3 s. | A chain that carries 256 kB or more is *deferred*: it stays out of legs until it ends, or for 45 s or half of the time left. An early log no longer hurries its chain. |
| Chains that were dealt before their lines were trusted stored every history, to their very end. The first deal can be most of the job. | A chain with large outputs is dealt once all lines of its first three links are trusted. |

| Each added to the last | Field | Sent, for each byte of history made |
| --- | --- | --- |
| Before | 2.5 MB | 1.7 when it was stopped, at two thirds; 2.4 with 13 MB |
| Long readers join | 13 MB | 1.19 |
| Deferral | 13 MB | 0.84; 1.03 with 2.6 MB |
| Dealt once trusted | 2.6 MB | 0.62 |

These are single runs of 40 s of work. So short a job is mostly its start and its end, when members take turns. The least is 0.17.

**The cost.** A death loses more of a deferred chain: up to half of the time left, where it was a sixth. The 45 s that the manual promises still hold.
Where no chain waits for a core, all that is lost delays the end, so a chain is then deferred only for 2 s for each MB.

**A wrong guess.** I first took the stored histories for a fault of the deferral. Counting them by member showed that they all came from the first deal.

## What 58 machines then showed

In its first minute the 2 TB job sent 1.6 GB/s, where its logs are 0.9. A dump of each tour as it was dealt showed that the summed histories had a reference left. A scratch file's
[loan](bounds-in-bytes.md) was taken up only once every function that uses it had run, and the sum first runs in year 6. By then 3,700 members can have been dealt. The small trials hid it, since they began to tour late.

Dealing fewer chains until then would spoil the turns of a job of two waves. Instead, a function that adds to a large sum is presumed to keep its paths to itself. If it does not, the loans are returned, as for any function that names a path only sometimes.

The same run spent 0.25 s of a slot on each step besides its sleep, on cores that were 65% busy. So CPU time counted about threefold, and the state's round trip between turns was the largest part:
13 MB written to a new file, hashed twice, mapped, and copied page by page as the step changed it. Now, if a state is over 1 MB for each second of its step, the node *joins* the turns that the chain could take in a row,
up to 15 s, and the state stays in the worker. Workers took 37 ms a step, where a run before it had 54. Those are single runs of short jobs on busy cores, and of different sizes.
The cost is that a result which the script starts to wait for, and another job that wants the core, can wait for the rest of those 15 s.

Near the end, a state was stored each time that the time left halved. Now it is also held for 2 s for each MB, which is 26 s here.

**A fault of the deferral,** found by reading: the master judges a node's pace by the turns in its legs, and deferred ones were missing. A sound node might have been rested.
Legs now count them, and are sent as often as before, even if empty.

On 100 machines with 1 MB fields, the slots took 22 s to fill, against 15 with 2 kB. Each first state was stored, since the step that reads it had no known length and so was never fused.
On 128 cores or more, a brief task that makes 256 kB for one link now goes with that link. In a trace of 128 slots that saved a unit and a stored state for each member of the first wave. Its effect on the ramp was not measured.

## The start and the end of column B

It sent 0.65 of the bytes that it made, for a target of 0.5. The machines' counters put a third of that in the first 24 s, and nearly half in the last 40, and the cores were nearly full both times.
A hook in each node then counted what it stored and fetched, for 512 such members on 8 nodes of 32 slots. These are MB for each member, whose histories are 12. Each column is one run, with the right answer.

| | Before | Dealt ahead of trust | And the three changes at the end |
| --- | --- | --- | --- |
| Plain units: spin-ups, states, histories | 0.51, 1.30, 0.77 | 0.27, 0.74, 0.71 | 0.13, 0.76, 0.70 |
| Checkpoints of tours, with any histories | 3.35 | 3.47 | 2.80 |
| Fetches | 0.35 | 0.17 | 0.19 |
| Logs and totals | 1.03 | 1.02 | 1.02 |
| **All; for each byte made** | **7.3; 0.61** | **6.4; 0.53** | **5.6; 0.47** |

**The start.** A step that writes over the last one's history has used an undeclared file, for its permissions. Its line gets trust once the first such use has been checked, and that is the first member's
*second* step. Until then no large chain toured, so every slot ran two or three plain units, which store all. Now a chain tours once that check is all that its lines lack, unless it comes before that use.
Its node holds every output, and an `Unstore` order later says which to leave out of the legs. If trust never comes, all is stored, as in plain units.
To trust such lines unchecked would have been simpler. But a script that changes a history's mode between steps would then have lost states that a task which is not repeatable cannot make again.

**The end.** The simulator counted states stored for each member, on 12 nodes of 64 slots. The first steps are 0.5 of each figure, and the job took 131 to 133 s in every row.

| Change | By itself | Added to the rows above |
| --- | --- | --- |
| None | 3.95 | |
| A deferral's last sixteenth, not its last quarter, is shared with other legs. Those come so often that it had always ended at three quarters. | 3.60 | 3.60 |
| A node is relieved of large chains only if it is a whole link late. They had been dealt straight back, to the node with their state: 14 calls for each member, and now 0.4. | 3.97 | 3.62 |
| While chains wait for cores, a deferral lasts at least four links | 3.70 | 3.27 |

The last has a price. A death at 115 s cost 10 s, where it had cost 4. At 95 and 105 s it made no difference. The 45 s that the manual promises still hold.
A wrong guess was that the chains which were given back caused the stores. Without them, the deferrals' halving stored as many.
