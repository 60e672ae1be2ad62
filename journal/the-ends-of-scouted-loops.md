# The two ends of a scouted loop

**The problem.** The thirteen loops stood at a median of 76% and the second ten unseen scripts at 77%. The guess was that one fixed cost held them all back.
Timelines showed full slots in the middle of nearly every run. The losses are at the start and at the end, and they have different causes in different loops.

Unless it says otherwise, a figure is one run on four cores of a busy 32-core machine, with 32 slots.

## Timelines, before

Busy slots in each second, by `python -m bench.loops --timeline`. The trace leaves out attempts that were cancelled.

| Loop | Ideal | Took | Slots | Where the rest went |
| --- | --- | --- | --- | --- |
| `aquifer_steady` | 20.7 s | 28.0 s | 0 0 4 19 30, 19 s of 31, 26 7 0 0 | 2.2 s to the first call, mostly imports; 1.3 s to fill the slots; 1 s of drain; 1.8 s from the last task to the exit |
| `warming_scenarios` | 19.2 s | 30.5 s | 0 0 9 7 6 31 29 30, 16 s of 32, 31 7 0 0 0 0 0 | 2 s of imports; 3 s until the first `open_dataset` had changed the process; 2 s of its own analysis; 2.7 s of exit |
| `lake_particles` | 19.8 s | 26.6 s | 1 28 32 28 7 21 31 31 19 11, then 32 with a dip to 20 for each generation | Two waves thrown away, at 4 s and at 9 s |
| `structures` | 60.2 s | 98.9 s | A lost wave to 7 s, 32 until 52 s, then 46 s of decline | The longest members began last |
| `climate` | 68.5 s | 95.8 s | A lost wave to 10 s, 32 until 67 s | The script's own member waited 10.6 s for two trials. All others were retired after it, in 8 s. |
| `chemistry` | 60.5 s | 84.2 s | A lost wave to 11 s, 32 until 67 s | The spine made both tries of every member, and all were then thrown away |

## What was changed

All of it chooses what to start, and when. None changes what is adopted.

| Change | By itself |
| --- | --- |
| **A finale**: once a spine has reached the loop's end, the last 1.75 waves of members take turns, and end together | `structures` 98.9 s to 81.3 s; and see below |
| **Generations are not carried.** A spine that found a chain in the outermost loop first tried carrying that loop, and dismissed a good wave to do so. It no longer does if an inner loop has filled half of the slots. | `lake_particles` 26.6 s to 23.9 s, and 42 wasted task-seconds to none |
| **Retries are known by their text**: an inner `for` of at most eight turns, with a way out after its first call | Nothing alone in `chemistry`, whose wave was lost twice over |
| **So are outputs that every turn renames or removes.** A spine took the last turn's file to be there still. | With the row above, 60 members of `chemistry`: 17.8 s to 13.8 s, and 109 wasted task-seconds to none |
| **The script's first member gets a finisher**, so it goes on while the script waits for trials | `climate`: the last task ends at 81.5 s, for 84.8 s |
| **A later call's miss does not make the loop a chain**, if the turn's first call was right and no loop is around | `best = score(model(m), best)`, 32 members of 0.6 s: 19.5 s to 3.7 s. A second task that reads the first one's undeclared file: 13.0 s to 3.2 s. |
| **Heirs**: a lookout that sees the process change in the middle of its member starts the new spine then | In three years of `climate`, the second wave began at 10.0 s, where the script's own change came at 11.9 s |

A finisher for the first member hid something. The script learned of a changed process only by a miss, and its first member had always missed. It now judges each of those steps as a miss.

### The finale

Members took turns only once the script had passed one, and never within the first two waves. So 40 equal members on 32 slots took as long as 64.
A list scheduler drove the real `Lengths`, with 20 ms of the script's for each member. Each figure is the mean share over six seeds.

| Members | Before | Learn from each finisher's end | Fewest calls first, from the start | **Finale** |
| --- | --- | --- | --- | --- |
| 64 like `structures` | 0.76 | 0.78 | 0.72 | 0.88 |
| 150 of those | 0.89 | 0.89 | 0.89 | 0.94 |
| 126 like `climate_ppe` | 0.92 | 0.93 | 0.93 | 0.96 |
| 96 like `genomics` | 0.83 | 0.82 | 0.83 | 0.90 |
| 40 of twelve equal steps | 0.62 | 0.64 | 0.70 | 0.93 |
| 80 of those | 0.91 | 0.91 | 0.85 | 0.95 |
| 288 like `glacier_legs` | 0.92 | 0.92 | 0.92 | 0.915 |
| 352 like `overturning_threshold` | 0.96 | 0.96 | 0.97 | 0.944 |

The middle columns had eight seeds. What counts is knowing the end. Finales of 1.5 and 2 waves were within 0.04 of these, and one of 3 was worse for short members.
**The cost** is in the last two rows: members that end together are retired after the last task. So members of under 0.1 s for each slot get no finale.
The first nine are in none either, since their ends show whether a turn changes the process.

## Old and new in turn

Three runs of each commit on an idle 32-core machine, as least / median / most, in percent. The thirteen had 5 or 6 cores each, and the four long ones shared seven.
Every run that ended was right. The new commit also has an hour of other work on calls and start-up. The median script went from 77% to 81%, for a target of 82.

| Script | `248c519b` | `8c8e6bda` |
| --- | --- | --- |
| `flood_frequency` | 82 / 88 / 88 | 87 / 88 / 88 |
| `lake_particles` | 77 / 77 / 78 | 83 / 84 / 85 |
| `overturning_threshold` | 79 / 81 / 81 | 82 / 83 / 83 |
| `runoff_calibration` | 79 / 82 / 84 | 82 / 82 / 83 |
| `snow_named` | 78 / 82 / 84 | 82 / 82 / 83 |
| `soil_namelist` | under 42 / 82 / 82 | 82 / 82 / 83 |
| `tracer_retry` | 80 / 81 / 82 | 80 / 81 / 82 |
| `larval_drift` | 75 / 77 / 77 | 76 / 77 / 78 |
| `surge_program` | 68 / 70 / 73 | 74 / 75 / 75 |
| `aquifer_steady` | 71 / 73 / 75 | 73 / 74 / 76 |
| `estuary_shell` | 61 / 63 / 65 | 60 / 61 / 64 |
| `glacier_legs` | 63 / 68 / 70 | **under 44** in all |
| `warming_scenarios` | 43 or less in all | 43 / 43 / 45 |
| `structures` | 61 / 61 / 62 | 72 / 72 / 72 |
| `climate` | under 66 twice, and 68 | 71 / 71 / 75 |
| `chemistry` | 71 / 74 / 74 | 71 / 72 / 73 |
| `genomics` | 76 / 78 / 78 | **73 / 75 / 75** |

- **`glacier_legs` had become nearly serial**, and no test saw it. Plans had begun to describe new paths. If one then missed, the general way described the call again, and by then a new snapshot hid that a task had
  written the folder. So the script and its scouts described one call differently. Plans now leave updated paths alone, and 3,443 of 3,449 attempts are adopted again. It was not timed anew on an idle machine.
- **`genomics` lost 3 points**, where the list scheduler had it gain 7. The finale is the suspect. It was not traced.
- **`chemistry` gained nothing** there, and 92 attempts were not adopted. Its first wave is now kept, but the first call of the outer loop's third turn misses, which costs a later one.
  The shorter runs above had only two such turns. A spine rolls its files back at the end of an outer turn, and that probably undoes its clearing away of the output. Clearing it again there was not tried.
- **`warming_scenarios`** is far below its earlier 70% in both commits, with 537 attempts for 384 calls. These runs had Dask installed, which xarray imports late. That is a guess.
- `soil_namelist`'s old stall came once, on the old commit.

## Two checks

- **A wrong answer.** A task that read the permissions of an undeclared folder was adopted with whatever it had found: a scout's guess, or the mode before the script's `chmod`. Files' modes were
  compared, but a folder's only if a task had set it. It is now compared for every attempt. A folder *above a declared path* still is not, and that was confirmed by a script: looks at those are not reported at all.
- **Samples.** A worker gave samples for trials of its first two attempts only, wasted or not. After two wasted waves, a function whose first calls reach no library might have had no trial. That was found by reading.
  Workers now also sample their 4th, 8th and so on. That makes it unlikely, and not impossible.

## One output name for all members

Eighteen such loops were run, with 32 members each. Fifteen adopted nearly every call, declared or not. A second task that reads the undeclared file was serial, and is mended above.
Two remain: a name that only some turns rename (2 of 32), and one `WriteDir` that is never removed (25, after serial turns).
One run in nine of a loop that copies its output stalled for 5 s on an attempt that was long overdue. It came during a burst of load, did not recur, and was not traced.

## What stands in the way

- **Single calls of unknown length** drain for as long as the longest: 16 s in `ocean`, of which about 11 are lost. Nothing shows which they are.
- **A first turn that changes the process** still costs one member, or one step. Only a rule for adopting across such changes would cure it.
- **The script's own turn** bounds `estuary_shell`, `surge_program` and `glacier_legs`. In `surge_program` it is busy for 17 s of 23. Starting and recording programs, and publishing, are flat:
  the largest single items are the files that each makes, at about 1 ms each on this ext4. One of those only reads the folder's clock, and is 8% of a turn with files.
  It stays, since newer kernels date files finer than the clock that would replace it. **The cost of an adopted call was not lowered here.**
- **The exit** syncs the whole file system after 200 published files. That took 0.9 to 1.4 s, but so did one with nothing of ours to write, on this shared disk.
- **256 slots.** A finisher costs its spine 22 ms of CPU and itself 27, and the master about 3 ms a call. `overturning_threshold` needs 130 finishers and 600 calls a second there, which is more than one master's core.
  Those costs are from 128 slots on four crowded cores, where spines, being at a lower priority, starved: 24%. Nothing was changed for it.

## Timed again, with bytecode

The runs above had no bytecode for Tessel's own source, which costs about 0.9 s. With it, three runs of `248c519b` and `add55064` in turn gave medians of 80 and 82%, and all were right.

| Script | Before | After |
| --- | --- | --- |
| `lake_particles` | 78 / 79 / 80% | 86 / 86 / 87% |
| `glacier_legs` | 71 / 72 / 72% | 73 / 74 / 76% |
| `estuary_shell` | 73 / 74 / 75% | **63 / 63 / 67%** |
| `warming_scenarios` | 40 / 43 / 45% | 43 / 44 / 47% |

The other nine moved by two points or less. So the whole is no faster: the three waves took 113 s, and take 112. Why `estuary_shell` lost eleven points was not traced.
