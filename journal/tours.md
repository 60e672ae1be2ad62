# The master pays for a member, not for a step

**The problem.** The main job is an ensemble whose members each take a dozen steps. On 100 machines of 64
slots (c57ca8d3), its 499,200 calls took 169 s where 99 would do, with the master at a whole core
throughout: 4,000 calls a second. On 398 machines, three million calls never finished.

Fusing could have made a member one unit, but members must *take turns*. With a master that costs
nothing, three waves of whole members reach 70% of ideal, since the last ones run alone, and turns reach 90.5%.
So the master sent each step itself, and stored each state.

| Option, each by itself (a clock on paper, the master's real CPU time) | Wall s | Master µs a call | Units |
| --- | --- | --- | --- |
| c57ca8d3 | 168 | 283 | 127,000 |
| Cheaper code for the same units | 148 | 265 | 127,000 |
| Longer units ([a patch](attempts/stretches.patch) to c57ca8d3); near the end they shrink to single steps again | 140 | 196 | 70,000 |
| Leaders or shards | Not built. A fifth of the rest is serial, so under five times, for a second kind of commit | | |
| **Tours** | 139 | **51** | 4,400 |
| Only [cheap reports](no-tail.md) | 122 | 224 | 127,000 |
| Tours, cheaper code and cheap reports | 117 | 42 | 4,400 |

**The design.** The master deals whole chains out to nodes (`core/tours.py`). A node takes the turns, and keeps the
states (`node/turns.py`). Every few seconds all its finished turns go back as one ordinary unit, a *leg*. A turn with
any other news becomes a unit of its own, and the master gets the rest of its chain back. So commit, ledger,
resume and every failure run on the code that they had.

## What the prototype lacked

| Gap | Now | Evidence |
| --- | --- | --- |
| A step could wait 120 s for its leg | 15 s, or 45 s if the leg would store large states; a sixth of the time left, if that is less | With a third and an eighth, a death 6 to 12 s before the end cost 0.7 to 1.3 s and 0.2 to 1.0 s, on paper |
| A time-major script went step by step until it fell quiet | Its chains are dealt as far as they are known. Those that may grow go first, in program order | Level with a free master in the simulator; 87% with 100 modelled nodes |
| A result that the script waited for came with the next leg | The master hurries the call, or its ancestor | A simulated member ends by 70 s, not at 150 |
| Other units got an eighth of a node | They get their part of the work left, from an eighth to a half | Within 1% of a free master |
| A broken connection lost all held and running turns | Both are offered for adoption. A leg gets a made-up `Run` for that | No step runs twice over a pause of 48 s |
| One undeclared write ended tours for good | Only a chain that is given such files stays out | |
| A node where memory had felled a task | It is told to narrow its turns | |
| Traces, times of long calls, the count of running tasks | A leg keeps each turn's worker and time | |
| Every ready chain was dealt at once | Eight for each core | |
| A job whose turns all end their chains, as recipes do | It stops touring after 64, and one more for every 8 calls that went well | |

Tours are used only where the master could be the limit: from 128 cores, for links of 0.25 to 120 s that come at
50 a second or more. Long tasks and stencils take the old way, and lose nothing.

With real workers on 4 nodes of 64 slots (`bench/tours/shapes.py`; three runs each, in turn, in seconds):

| | Members | Time-major | Stencil | Cycles | Cycles that wait |
| --- | --- | --- | --- | --- | --- |
| a72bc777 | 9.47 to 9.60 | 9.24 to 9.26 | 5.12 to 5.14 | 7.79 to 7.87 | 6.67 to 6.81 |
| Tours | 9.38 to 9.42 | 9.17 to 9.21 | 5.09 to 5.14 | 7.76 to 7.78 | 6.49 to 6.59 |

## Where the rest of the time goes

On paper, with a free master and a script of 70 µs a call, the job above ends at 110 s:

- **5.5 s are the ramp.** The script makes 26 calls for each slot that it fills.
- **5 s are the last steps.** Up to the end, all slots start steps, and one in some thousands takes 9 s. Only knowing their lengths would help.
  A member's pace explains little: its spread is a quarter of a step's.
- Five deaths with no replacement take 2.7 s of the cluster's capacity. A death among the last steps restarts them, and costs up to 6 s more.

The prototype's full-size run on paper lost 130 s to late steps, and that was only partly explained. The causes above scale with the step:
about 2 steps for the end, and as many again for a death in it. Its legs were held for up to 120 s, which such a death lost too. The rewrite was not
run on paper at 800 nodes, so it is not shown that these were all.

On 398 machines, with three deaths, 90% of them had run their last step by 651 s, and the last by 676 s. Six were later than 660 s. One of those was a sick node that ran
about ten steps at a time. The others had one or two chains each, and one of them had already fallen idle, so its chain had been moved to it. That these chains
came from the sick node is a guess: the master learns that a chain is behind only from its node's legs.

## Wrong guesses, and what failed

- *A growing chain can always go first.* Once the script had ended, a member that had fallen behind was dealt whole, and starved behind
  the growing ones: 7.6% slower than a free master. Now a chain whose calls enclose a growing one's goes ahead of it.
- *A node can be told when a line has earned trust, and store less from then on.* That took a message and a list of versions, and it would also
  have dropped those that are kept for another reason. Now a line with large outputs does not tour until it is trusted.
- *When tours may not be dealt, call them all back.* Remaking one lost value would have had the master deal three million calls again. Only a lack of room does that now.
- *A node whose cores other jobs block needs no chains.* A job wins cores back only by queueing for them, so it would have starved. One turn is always queued.
- *The load says whether cores are idle.* Tours leave a gap in it, so the summary, scouts and trials all saw idle cores. They now read `Placement.demand`.
- The first benchmark imported its own script, and so started a second cluster beside the one that it timed.

## Not done

- A node that is cut off alone has its chains dealt again at once, so its offers are mostly declined, and its last leg runs twice.
- Jobs on Slurm's leases, lines that run in order, and models that start from residue do not tour.
- A state of over 16 kB for each second of its step is not stored if it is used up within a leg, as in a fused unit. If a trusted line then has to run again, lineage remakes it, which stops a job whose steps draw unseeded numbers. Smaller states of steps from 1 s up are stored for that reason, as they were before. The figures above were taken before that. [The last minute](the-last-minute.md) has the mend.
- After a death, the warning that a call may have had an outside effect twice can name other lines of its leg too.
- `tessel cost` charges nothing for the turns that a death has lost.
- The master's profile is flat. In the ramp: fingerprints 14%, the rest of submitting 15%, dealing 15%. At three million calls, evicting the graph's pages takes 9%, besides the faults that follow.
