# The drain: a death in it, and the largest of thirty jobs

**The problem.** On 493 machines the main job took 565 s for an ideal of 482. Its third death fell 14 s before the end, and cost 31 s.
Thirty jobs took 424 s for 295, and the last 130 s were their drain. [The runs](where-the-time-goes/4-terabytes-and-run-ahead-on.md) had no trace of either.

The figures here are from `python -m bench.fleet.paper`, which has the real master and the nodes' real order of turns. Each is one run.

## A death in the drain

`--nodes 48 --members 11200 --years 12 --step-seconds 11 --death-at 300 497` has the main job's steps and waves. Its last step ended at 538 s, and at 505 with no death.

**The first guess was wrong.** It blamed steps that had ended and were not yet reported. But a node with idle cores already reports within a quarter of a step.
The steps that still run late in a drain are the longest, of up to 36 s. The loss is the silence of 6 s, and then one of those from its start.

| Option | Gain | Verdict |
| --- | --- | --- |
| Report every step | At most 2.75 s, and seldom | Not built. |
| Give a node up after two silent beats | 3 s | Not built. A busy machine misses beats, and a silent one cannot be fenced. |
| **Start a twin before the death** | See below | Chosen (`core/backups.py`). |
| The same for every running step | About 3 s more | Not built. It takes three times the twins, while the master is busiest. |

A *backup* is an ordinary [twin](twins.md), for a step that has outlasted its function's mean while three cores in ten idle. A job that has lost no node pays nothing.

One trace of 493 nodes gives each step's start and that of its twin. From those, this is how much later the job would end if one node died, as a mean over all nodes, and for the worst:

| The death, in seconds before the end | 35 | 30 | 25 | 20 | 15 | 10 | 5 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| With no backups | 4; 7 | 9; 12 | 13; 17 | 17; 22 | 20; 27 | 20; 32 | 9; 37 |
| With backups | 4; 7 | 9; 12 | 10; 17 | 9; 21 | 6; 16 | 5; 16 | 2; 16 |

That run had 5,935 twins, which began 12.7 s after their steps. On 48 nodes, with a real death:

| The death at | None in the drain | 460 s | 475 s | 485 s | 497 s |
| --- | --- | --- | --- | --- | --- |
| The last step, before | 508 | 507 | 517 | 519 | 538 |
| With backups | 507 | 508 | 516 | 517 | 520 |

With real workers, `python -m bench.failures drain` took 94.9 s against 100.1, in one run each, side by side. Of its 90 twins, 3 won.

**The cost** is work on idle cores. On 800 nodes with a death every 30 s and little over one wave of members, the drain is long, and 14,500 steps in 360,000 got a backup. That job took 253 s, as before.
No commit waited over 2.4 s, or 2.8 s with the master on half a core.

**What failed.** The function's running mean doubles in a drain, since only long steps end there, so backups first came 25 s late. They now use the mean from before.
A budget for each look, and not for each second, gave a node two at a time.

**What stays.** A death before the slots idle costs up to 17 s. A step with an outside effect gets no twin, and appending its times to an untracked file is one.

## The drain with no death

Slots start steps until about 28 s before the end, and half of the nodes have ended 6 s before it. The last steps to end are all a member's last, begun in the final 6 s of starts, and take 25 to 31 s
where the longest take 36. So members that are known to be slow have gone first, and what is left is each step's own luck. No order can know that. [The last minute](the-last-minute.md) tried better guesses at a pace, for 0.6 s.

## The largest of thirty jobs

`--nodes 490 --members 12600 --years 6 --step-seconds 12 --rivals 29` grants the largest job the seats of the others as they would end. It has a thirtieth of the cores for 128 s, and a third only at 280.
Its nodes reckoned their time left by the cores that they had, and so took members in program order.

| | The last step; the ideal is 294 s |
| --- | --- |
| Before | 391 s |
| Nodes reckon with all of the cluster's cores | 375 to 380 |
| And chains are priced again | 366 |
| And a node takes up to 32 chains a core, not 8 | 358 and 367 |

The second row showed a fault that any job could have. The first steps to end are the shortest, so the first chains were priced at 7 s a step, and later ones at 14.
The early ones then seemed half as long, and waited 240 s for a turn.

The job has only 12,600 members for 31,000 slots, and they have three steps left when its share passes that. The unluckiest three take 80 s. To gain more, large jobs would need more than an equal share early on.

**The cost.** On a shared cluster, a job's members now end together, so its output and its sums come late. A job whose steps make over 256 kB keeps to program order, since taking turns would store every state.

## A node that was wrongly found slow

It got no tour, and only work on time can clear a node. It now gets two chains whenever it has none, while twelve steps' time is left. Each leaves after one turn. A node that is slow indeed so delays two members by a step of its own, which twins cut short.

## A death every 20 s on one machine

The target is 85% for `python -m bench.tours --death-every 20`. The earlier 80% was for 14,400 members, and the target's job has 19,200, so those do not compare.

| | Share of ideal, by run |
| --- | --- |
| The script starts as soon as the head has its nodes | 85.6, 85.5, 82.7 (beside other work), 85.6, 85.6, 84.2% |
| It starts on a head that has been up for 4 s | 85.0, 87.8, 87.7% |

The second row is a change of the benchmark, and no gain. A head that has just started waits 4 s for nodes, and 2.8 s of that had been counted against the job.
Of the 13.7 s that the last two runs lost, 1 came before the first call and 1.3 after the last step. The dead nodes' slots are about 3. The rest is the ramp and the last steps, which take up to 9 s and are too short for backups.

With real workers on 4 nodes of 64 slots (`bench/tours/shapes.py`; three runs each, in turn, in seconds):

| | Members | Time-major | Stencil | Cycles | Cycles that wait |
| --- | --- | --- | --- | --- | --- |
| 248c519b | 9.55 to 9.72 | 9.33 to 10.29 | 5.41 to 10.13 | 8.49 to 8.60 | 6.93 to 7.25 |
| With these changes | 9.54 to 9.67 | 9.35 to 9.45 | 5.39 to 5.55 | 8.39 to 8.78 | 7.11 to 7.15 |

## What `tessel why` said

It blamed `diagnose()`, a quick reader, for three reasons. It named the task after the running one, which after a member's last step is that reader; it now names the function that the chain's time goes on.
It took a drain for too few chains. And chains in tours are never ready tasks, so a job that was held to its fair share seemed to have nothing more to run.
