# Loops that scouts got wrong

**The problem.** The benchmarks' loops all fill their slots, and lose a few seconds each. A loop that scouts get wrong loses everything, and nothing said how common that is. So about 120 small,
model-written loops were run once each, with 48 calls of 0.2 s on 8 slots. The share of calls that adopt an attempt shows a serial loop even on a crowded machine, where times show nothing.

## Mended

| Loop | Adopted before | After | Cause |
| --- | --- | --- | --- |
| Each turn writes one name, which only tasks read | 1 of 96 | 82 | See below. |
| The same, and the script reads it in some turns | 3 of 48 | 47 | The same. |
| Each turn makes one run folder, and removes it | 0 of 48 | 46 | A spine forgets each turn's changes to files. So it forgot that it had removed the *script's* folder, and could never make it again. |
| The same, where the task makes the folder | 38 of 48, after five serial turns | 47 | The spine saw each call read the last one's folder, and called it a chain. With no other loop to turn to, it now first tries carrying the turn through. |
| Metropolis steps for each member | Three steps of wrong calls | None | See below. |

**One name for all turns.** A call is told of the older file at a path that it only writes: its size, or that it is pending. No scout knows which. It said "huge", which stands for any size, but not for a
pending file, since then the worker also reports the file's permissions for the script to check. Every benchmark loop either reads its output or names it by member, so none had met this.

| Option | |
| --- | --- |
| Guess from the script's last turn | Wrong where only some turns read the file. |
| Have the worker say that the task never looked, and then accept anything | A new flag in outcomes and in records, and the permissions would still need their check. |
| **A size that means "huge, or pending"** | Chosen. The worker makes the checks for both, so none is dropped. Such a report is not promised, which costs a round trip. |

**Chains in the text.** `x = float(step(x))` shows no scout that it is a chain, since the value has left the runtime. The loop had to fail as *left*, then as *carried*, and then the loop around it had to learn that it
needs finishers. Running the outer loop's first calls first would be as wrong for generations as it is right for these. `chains.py` now follows results through the loop's variables to its first call's arguments. That only chooses the first rung.

**A generation's end** threw away its own last wave. The spine had gone on into the next generation and found a chain, and all its attempts were dismissed: 114 in `lake_particles`. Those inside the present turn now stay.

**A right script was stopped.** `soil_namelist` ended halfway, once, with "the script changed it before the task had run". A line goes on waiting only if its last wait brought something, and a call that settled between
two reads of `link.settled` seemed to have brought nothing. That race was always there, but an adopted call settles within a millisecond of its submission.

## Still serial, or nearly

| Loop | Why |
| --- | --- |
| One output name, which only some turns rename or remove | The next call is described otherwise after each. A place has one attempt. |
| A timestamp in the settings file; a method whose `self` collects the results | The inputs do differ. |
| One `WriteDir` or `ReadWriteDir` for all turns, never removed | Each call reads the last one's folder. |
| Outputs numbered by counting the files so far | A spine forgets them. |
| Recursion in place of a loop | It has no turns. |

I expected Matplotlib's cache of colours to make a loop serial if each result picks one from a colour map. It does not: such entries cannot be sent, so that cache stops travelling.

## Lookouts stay

`climate_ppe` had sent none. The first call's state lacked the numbers of the open figures, since the watch on them began only with that call. So the spine saw the process change by itself.
With lookouts it wastes 213 task-seconds, and it wasted 941. They were also timed by themselves, beside a copy that forks none, on four crowded cores. The loop has 128 members of 1 to 6 s, and its first turn sets a variable:

| Seed | With | Without |
| --- | --- | --- |
| 0 | 23.8 s | 25.6 s |
| 1 | 21.5 s | 24.1 s |
| 2 | 23.2 s | 24.0 s |

Until the script's own first member has ended, each attempt of a lookout's costs a new worker, with its lazy imports. That is about 3 s of `climate_ppe`. A node could keep such a worker for the same function alone. Not built.

## The second ten unseen scripts

Three of `bench/loops/latest` fell short at their only unseen run. What follows came after reading them.

| Script | Cause | Cure | Wasted task-seconds |
| --- | --- | --- | --- |
| `astro` | Only some turns plot. No lookout's did, so the script found the change at 34 s, and all that had run ahead was lost. | Any finisher whose turn has imported a module looks out. A takeover spares the finishers of earlier turns, and an earlier one that takes over again keeps the first one's attempts. | About 860, and now 241 |
| `neuro` | It draws from a shared generator between two calls. A probe compares only first calls, so two members had to go wrong. | The text says so. Such a loop is carried as soon as it needs finishers. | 45 |
| `structures` | Two waves of members, of up to 51 s in a run of 60. Nothing is learned until the script has passed one. | None. Taking turns from the start would delay every lookout, and double each early waste. | |

## Old and new in turn

[The table](../bench/loops/README.md#figures) has both commits. Of the thirteen, only `overturning_threshold` gained by more than the runs' spread. `flood_frequency` lost about 0.6 s in both rounds, and `larval_drift` 0.9 and 3.5 s.
Running all at once was a poor choice: it cost the loops that are bound by the script's own turn a fifth or more, in both commits. Three things were seen and not traced:

- `soil_namelist` took 64 s and over 80 s in the first round of each commit, and 24 s in the second. It adopted nearly all its calls.
- `climate_ppe` had printed its last line, but not ended, at 90 s.
- `overturning_threshold` on 256 slots took 45 s, and the old commit 38 s. The new one shared the machine with three other runs. But more finishers, each forked earlier, may be a real cost there.

A second try ran four or five loops at a time, on 6 or 7 cores each, three times for 8bc3271d and for 00413617 in turn. It failed as a comparison. A round's limit of 138 s was too tight, and
a buffer held the output, so five of the six rounds left no figures. Those were all three of the new commit's, and two of the old one's. The one that ended, of 8bc3271d, took 131 s, and all its answers were right:

| `flood` | `lake` | `snow` | `runoff` | `tracer` | `soil` | `larval` | `overturning` | `aquifer` | `warming` | `surge` | `glacier` | `estuary` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 84% | 80% | 80% | 78% | 78% | 77% | 76% | 74% | 72% | 70% | 68% | 64% | 64% |

In that round `overturning_threshold` on 256 slots reached 42%, on 14 cores beside three other runs. So the old commit also falls below 55% in company. Whether the new one is slower is still open, and so is `soil_namelist`.

`climate_ppe` did not hang in one run of 00413617 to its end, on four cores of a busy machine. It printed its last line at 89.9 s, had saved its plot by 90.4 s, and exited with 0 at 93.4 s.
Of those last 3 s, it mostly waited for 1.5, while a child process was alive, and then computed for over 1. So a limit of 90 s can fall between its last line and its exit.

## Scripts that never wait

Times had varied by more than the 2% in question. These are millions of instructions in the script's process, start-up included, counted by Cachegrind with `TESSEL_AHEAD` at 0 and 1, once each.
Valgrind cannot run the witness that `undo/tidying.py` starts at the exit, so that was left out of both.

| Script | Off | On | More |
| --- | --- | --- | --- |
| One call | 2,243 | 2,243 | 0.0% |
| 20,000 calls | 3,590 | 3,659 | 1.9% |
| xarray, SciPy and Matplotlib, and 2,000 calls | 13,474 | 13,531 | 0.4% |
| 300,000 turns of `t += math.sin(i)`, and one call | 2,459 | 2,501 | 1.7% |
| 300,000 turns of `t = g(t)` | 2,653 | 2,695 | 1.6% |
| A comprehension of 300,000 calls of `g` | 2,748 | 2,760 | 0.4% |

The fourth loop has no hook, and yet as many more instructions as the fifth. I take those 41 million for the scouts' modules, which load during any wait of over 20 ms, but did not trace them.

## The script's own turn

It was profiled by CPU time, and nothing was changed. For a number, run-ahead's own code is a fifth of the turn, and no function's own lines are over 4%. With files the turn makes about 200 system calls,
for the undo log, snapshots, open files, dates and publishing. `glacier_legs` and `estuary_shell` are as flat. The aims of 0.2 and 1 ms would take a plan for a fetch and for a publishing, like those for calls.

## The thirteen, old and new in turn

Three runs of each commit, four or five loops at a time with 6 to 8 cores each, as least / median / most. All were right. The median script is at 76% in both.
`overturning_threshold` gained 5 points, and `lake_particles` lost 4, for a cause that was not traced. `soil_namelist` did not stall.

| Script | `8bc3271d` | `b61ace74` |
| --- | --- | --- |
| `flood_frequency` | 82 / 85 / 85% | 82 / 84 / 85% |
| `snow_named` | 77 / 81 / 82% | 79 / 81 / 82% |
| `runoff_calibration` | 78 / 79 / 82% | 79 / 81 / 82% |
| `soil_namelist` | 78 / 79 / 79% | 78 / 80 / 80% |
| `tracer_retry` | 78 / 79 / 80% | 78 / 80 / 80% |
| `overturning_threshold` | 74 / 74 / 76% | 77 / 80 / 83% |
| `larval_drift` | 75 / 76 / 78% | 76 / 76 / 78% |
| `lake_particles` | 78 / 79 / 79% | 74 / 75 / 77% |
| `aquifer_steady` | 72 / 73 / 73% | 70 / 72 / 75% |
| `glacier_legs` | 66 / 70 / 71% | 72 / 72 / 75% |
| `surge_program` | 66 / 71 / 72% | 71 / 72 / 74% |
| `warming_scenarios` | 69 / 70 / 72% | 70 / 70 / 71% |
| `estuary_shell` | 63 / 67 / 68% | 65 / 65 / 67% |

These are the earlier figures. The first two columns are single runs of `ff5f328d`. In the *crowded* ones, all thirteen ran at once on 32 cores and one disk.

| Script | `medium` | `--times 4` | Crowded, 8bc3271d | Crowded, 35f184a7 |
| --- | --- | --- | --- | --- |
| `flood_frequency` | 89% | 97% | 83%, 86% | 81%, 83% |
| `runoff_calibration` | 84% | 94% | 79%, 81% | 81%, 81% |
| `tracer_retry` | 82% | 95% | 78%, 81% | 80%, 80% |
| `snow_named` | 81% | 94% | 78%, 83% | 81%, 83% |
| `soil_namelist` | 80% | 93% | 30%, 80% | under 24%, 81% |
| `lake_particles` | 80% | 93% | 74%, 79% | 74%, 76% |
| `overturning_threshold` | 76% | 90% | 71%, 75% | 80%, 82% |
| `larval_drift` | 76% | 92% | 65%, 74% | 63%, 67% |
| `glacier_legs` | 74% | 81% | 51%, 59% | 54%, 56% |
| `aquifer_steady` | 73% | 88% | 68%, 74% | 72%, 73% |
| `surge_program` | 71% | 90% | 46%, 53% | 49%, 51% |
| `estuary_shell` | 68% | 79% | 46%, 52% | 48%, 49% |
| `warming_scenarios` | 68% | 83% | 57%, 67% | 63%, 65% |

`soil_namelist` was far slower in the first crowded round of both commits, for a cause that is not known.
