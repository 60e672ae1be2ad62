# Longest members first

**The problem.** With run-ahead, attempts started in program order. `python -m bench.loops --timeline` showed the same end in every loop:
the slots went from 32 to none over 4 or 5 s, since a long member had started last. On runs of 20 s that alone caps the share at about 0.85.
There was a second cost. The script retires in order, so it waited for each long member, and then had a pile of finished ones to get through.

Nobody tells the runtime how long a member takes. But it often follows an argument: a count of steps, a resolution, a time step.

## Options

A list scheduler was simulated: 400 members of log-normal length, capped at five times the median, on 32 slots, with lengths known from the
48th on. The script takes 3 or 25 ms a member. Each figure is the mean share over 40 seeds.

| Order | Members known ahead | 3 ms | 25 ms |
| --- | --- | --- | --- |
| Program order | | 0.845 | 0.831 |
| Start each one its length before its turn to end | 160 | 0.950 | 0.942 |
| One and a half lengths before | 160 | 0.967 | 0.960 |
| **Two lengths before** | 160 | 0.973 | 0.962 |
| The same | 260 | 0.972 | 0.962 |
| Three lengths before | 260 | 0.978 | 0.941 |

Longest first over the whole loop was not built. It needs the loop's end to be known, stores most results before the script can take any, and leaves the
script's own lines until last. The last row shows that cost beginning.

The first guess was that one length would be exact, as all members then end in program order. A unit test showed otherwise: as the queue empties, the
short members move up, and the last long ones still end last.

## What was built

A scout sends up to twelve numbers with each call: its numeric arguments, and those one level inside a dict, a tuple or a dataclass. For each function and
position, the master fits log(seconds) to log(number) as attempts end (`core/ahead/lengths.py`). If the best fit explains 70% of the variance over eight
attempts or more, it orders the held attempts by it, and lets the spine go up to seven waves further ahead. Otherwise nothing changes. A member's later
calls always go first. The guess only chooses what starts early.

## What it gains, and where it does not

`flood_frequency` went from 0.78 to 0.89, with other changes of the same hour. Its slots now go 32, 18, 0 in the last three seconds.

**The thirteen loops flatter this.** Each passes its sleep to the task as an argument, so the fit is perfect. Of the ten scripts in `bench/loops/later`,
most draw the sleep inside the task, and keep their drain of 5 to 7 s. A member of several calls gains little, since only the first is known in advance.
In a loop that ends by a test, the long members that started early and were never wanted are waste: `epi_abc` ran 2,026 task-seconds for 1,901.

## Members of several calls

Those still drained for a member's length. Only a first call could start early, and its finisher came in program order, since there were 1.5 for each slot.
The list scheduler was given members shaped like those of five scripts, and two plain kinds. Each figure is the mean share over six seeds, with 5 ms of the script's for each member.

| Members | As it was | 5 finishers a slot | By work left, 1.5 finishers | **By work left, 5 finishers** |
| --- | --- | --- | --- | --- |
| `overturning_threshold`: five equal calls, known by an argument | 0.884 | 0.964 | 0.880 | 0.973 |
| `climate_ppe`: the same, but only four waves | 0.909 | 0.925 | 0.880 | 0.942 |
| `glacier_legs`: three unrelated calls, each known | 0.915 | 0.913 | 0.929 | 0.929 |
| `seismic_inversion`: four to eight calls, unknown | 0.811 | 0.811 | 0.853 | 0.853 |
| Two calls, unknown | 0.923 | 0.923 | 0.941 | 0.941 |
| One call, known | 0.974 | 0.973 | 0.974 | 0.974 |

So both were built. A spine flags the first call after each skip, which tells the master where members begin. As the script passes members, the master fits the seconds that came
after each call to that call's own. An attempt then starts early by twice the work that its member has left. With equal members, twice as many are under way as there are slots, and the last ones share the slots to the end.
The master tells spines how many waves it wants, and they fork that many more finishers, within half of the memory bound.

| Also tried, in the same simulation | |
| --- | --- |
| Scale the work left by the call's own length, with no fit | 0.917 for `glacier_legs`, and 0.890 for 0.912 if the script takes 40 ms a member. |
| A lead of 1.5 | Up to 0.015 worse, but up to 0.05 better in a loop that ends by a test. |

**The cost.** A loop that ends by a test wastes more at its end: `seismic_inversion`'s shape then gets 0.797 for 0.811. A wrong guess throws away twice as many members, so after one,
later calls go first again for eight waves. `overturning_threshold` has about 140 scouts at once, where it had 50. Its last seconds went from 30, 15, 4, 2 and 1 busy slots to 31, 28 and 12.
