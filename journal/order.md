# The order of ready tasks, with lifted operations in the graph

**The problem.** The realistic ensembles are written member by member, and their times are uneven. With no
overhead, program order takes 47.9 s where longest-chain-first takes 33.5 s (`members`), and 39.7 against 33.5
(`fortran`). The master already put long chains first (`units.md`), but it priced a chain as its links times the
time of its *next* link. Once renames and prints were tasks, the next link was often a microsecond's work. A
trace of `fortran` showed it: under 28 of 32 slots busy for the last half of the run.

## Options

1. *Leave lifted operations out of a strand's depth.* Not built. It is still wrong for a chain of a long model
   step and a short task of the user's, and for a pipeline whose stages differ.
2. *Keep each task's longest path up to date at each call.* Not built. A call would touch all its ancestors.
3. *Sweep the graph backwards now and then.* Chosen (`core/outlook.py`). It takes at most 100,000 tasks a
   second, and runs only while tasks wait for cores, average 2 ms or more, and number under half a million.
   Otherwise strands stand in, so tiny tasks pay nothing. It adds 12 bytes to a task's row.

A path is shared by all that lead into it, unlike a strand. So a task of an unmeasured kind at the end of the graph,
priced at the planner's 100 s, would make every producer critical and run them all before any consumer. The outlook
prices it as the slowest measured kind instead, and two tasks of each new kind go early, to be measured. The last
reader of a megabyte or more also goes before chains that still have slack.

Lifted operations count as free. Those that no real task follows go first of all: a running total, or rows for a
file, would otherwise pile up behind the chains and run as one serial tail.

## Members that are slow throughout

A model with no overhead, the benchmark's distribution of times, and 20 seeds (6 on 256 slots). Speed over that of
longest-chain-first by each function's mean, which is the benchmark's ideal:

| Weight of the newest time; exponent | 160 x 10, 32 slots | 96 x 25, 32 | 1,280 x 10, 256 | 768 x 25, 256 |
| --- | --- | --- | --- | --- |
| 0.15; 1 | 1.015 | 1.031 | 1.099 | 1.055 |
| 0.3; 1 | 1.018 | 1.029 | 1.114 | 1.059 |
| 0.5; 1 | 1.022 | 1.027 | 1.118 | 1.057 |
| 0.3; 2 (chosen) | 1.035 | 1.029 | 1.142 | 1.062 |
| 0.2; 3 | 1.033 | 1.029 | 1.139 | 1.057 |

Where times are independent, as in `heavy-tail`, a pace is noise. So it counts only by the slope of times on paces,
measured as the job runs.

## What each part gives

The real master on simulated time (`tests/simulator/calm.py`): 160 chains of 10 steps with two lifted operations
between steps, on 32 slots. Work over slots, over the time taken; the mean of four seeds.

| | Share |
| --- | --- |
| As built | 0.909 |
| With no paces | 0.890 |
| With no sweep | 0.795 |
| With no queue on the nodes (six seeds: 0.911 as built) | 0.906 |
| With units of up to 2.5 s for a critical chain (six seeds) | 0.910 |

The last two were wrong guesses: a critical chain's wait in a node's queue looked as if it cost a tenth of each link.
Neither is in the code. Chains with independent Pareto times got 0.905 before and 0.902 after.

## What is left

Real runs, one each, on a 32-core machine with a load of 40 to 60. "After" includes `fusing.md`.

| Share of the ideal | Before, seed 0 | After, seed 0 | After, seed 1 |
| --- | --- | --- | --- |
| `members` | 0.74 | 0.83 | 0.81 |
| `netcdf` | 0.66 | 0.82 | 0.86 |
| `fortran` | 0.56 | 0.60 | 0.75 |
| `calibration` | 0.89 | | |
| `members`, 256 slots | | 0.54 | |
| `calibration`, 256 slots | | | 0.94 |

Most of the rest is the script's own time, and the master cannot hide it:

- **The start.** A member has one ready task, so slots fill only as fast as the script gets through members.
  `fortran` costs it 7 ms of CPU a model year, spread over a dozen operations on paths with no one hot spot. A slow
  member that is called late then ends late. On 256 slots, `members` took 26 s to submit.
- **The end.** Files are published after the last task: 2 to 4 s on 32 slots, and 17 s for 20,000 files on 256.
  Staging them while tasks run would remove that. Publishing them early would not do, since what is pending goes
  into later calls' fingerprints, and so must not depend on timing.

Each run directory also cost two syncs of the files' journal, each with a round trip to the heads: 10 s of 31 in a
profile. A folder that the script made in this run now shares its batch's sync, and that run took 19 s.
Starting all of a folder's writes before syncing its files took 0.52 s for 60 small folders, against 0.96 s. Threads
took 0.30 s, but cannot start while Python exits.

## Times from earlier calls and runs

A pace needs a few links to show, and says nothing of one long step or of a wave of single tasks. But scripts are run many
times, and an edit seldom changes which calls are long. A fingerprint is no use as the key, since a call with a known one is
skipped. `core/timings.py` uses two others: the function's name with the arguments, which survives edits to code and inputs and
inserted calls; and the name with the call's number, which survives a changed parameter. Arguments that have had different
times are marked useless. Only calls of 1.5 times their function's mean are written to the ledger, so even tasks add nothing.

The real master on simulated time, 32 slots, every function edited between the runs. Work over slots, over the time taken;
the mean of four seeds:

| | First run | Second run |
| --- | --- | --- |
| 160 chains of 10 steps, with the realistic benchmark's times | 0.900 | 0.977 |
| 192 chains of 12 steps, Pareto times | 0.689 | 0.948 |
| 200 single tasks, log-normal times | 0.683 | 0.886 |

Long calls that go first raise their function's running mean, so the others were priced as long too. A trace showed the work
left at 2.5 times its size. They are now priced by their own mean, which gave the last 0.002, 0.010 and 0 above.

Real runs, before that change but for the last row, on a 32-core machine with a load of 50 to 110. Seconds of the first
and second run, both under `--reuse`:

| | With no timings and no races | As built |
| --- | --- | --- |
| `python -m bench heavy-tail-again`, median of three | 11.5, 11.5 | 11.3, 10.0 |
| `python -m bench.realistic members --again` | 48.6, 48.2 | 49.4, 48.8 |
| The same with `--slots 16 --size 64 --steps 6 --scale 2 --seed 3` | | 33.2, 33.0 |

So `members` showed no gain in wall time, though its long calls were found by place and its last step was sent 2 s sooner in the
last row. At the default size its slowest member is as long as the whole ideal run, so it must start at once, and the script has
not called it yet. The rest was not explained; it wants a quiet machine.

A wave that followed a sync within 10 ms was at first sent before the sweep had seen it. An idle job now sweeps at once.
