# Where loops with scouts lose their time

[run-ahead.md](run-ahead.md) ended with a median share of 0.74 on the thirteen loops, and guesses at why. `python -m bench.loops --timeline` now prints the busy
slots in each second, and `py-spy` on the script gave the rest. Several of the guesses were wrong.

## Ten unseen scripts, run once

They were model-written from the API alone (`bench/loops/later`), and each ideally takes about 60 s on 32 slots. They ran on commit 3b6661c6, five at a time on
six cores each of an idle 32-core AMD EPYC machine. None had been read, but for a few lines of `slope_fragility` that the formatter printed. All were right.

| Script | Seconds | Share |
| --- | --- | --- |
| `glacier_projection` | 66.2 | 0.915 |
| `hydro_glue` | 66.3 | 0.888 |
| `chem_conformers` | 70.6 | 0.880 |
| `slope_fragility` | 68.4 | 0.866 |
| `ocean_enkf` | 70.0 | 0.865 |
| `astro_injection` | 73.4 | 0.846 |
| `seismic_inversion` | 74.9 | 0.789 |
| `epi_abc` | 76.3 | 0.779 |
| `ecology_pva` | 77.4 | 0.760 |
| `climate_ppe` | 109.5 | **0.542** |

The median is 0.855, for a goal of 0.85. Nine reach 0.70, for a goal of all ten. All later figures for these scripts come after reading them.

## Causes and cures

| Loop | What was seen | Cause | Cure |
| --- | --- | --- | --- |
| All | Slots drain over 4 to 5 s | Long members start last | [Longest first](longest-members-first.md) |
| `snow_named` | One task at a time for the last 22 s | An attempt ran in a worker after a *later* member's, whose file did not exist yet. NumPy might have kept that file, so the call was taken back and ran alone. | The first such call gets a trial, which shows that the reader keeps nothing. 17 calls were taken back, and then 1. |
| `cycles` | 190 s on four crowded cores, for an ideal 10 | A turn's last call is awaited in the *next* turn. Its miss was blamed on the spine, so the loop never got finishers and ended as a chain. | Calls are grouped by the loop that has turned since the last *call*, not the last wait. 30 s. |
| `surge_program`, `estuary_shell` | Tasks end at 22 s, and the script long after | See below | |
| `warming_scenarios`, `larval_drift`, `climate_ppe` | The first wave is lost | The first turn changes the process | Lookouts, below |
| `warming_scenarios` | The spine takes 120 ms a turn | The script surveys a library around its first few calls. A spine leaves each such call halfway, so it never stopped surveying. | Wait for the call's files before the survey |
| `climate_ppe` | One task runs for 6 s, and then the spine fails in each turn | Its wait is in a comprehension that only collects files. That has no clause to leave by, so the spine waited for a sample, and was carried on the wrong years. | A loop with no calls is left by the loop around it |
| `epi_abc`, `astro_injection`, `seismic_inversion` | A dip after the first wave | No dip: a trace spreads a unit's overhead evenly around its task. Each worker was importing `scipy.stats`, since the template took `from scipy import stats` for `import scipy`. | The template does as the statement does, but only for the script's opening imports. A first version took all of them, and a second reader found a wrong answer: a function had set a variable that `scipy.stats` reads as it loads. The figures below are from before that mend. |
| `surge_program` | A dip at 5 s | The vanguard stopped after two waves, while the spine was still forking | It goes on to the end |
| `ecology_pva` | Two restarts, and a dip of 3 s | One wrong finisher counted once for each of its calls. The calls differed in a table of shared parts; why was not traced. | It counts once |
| `years`, `glacier_legs` | The script ends long after the tasks | What an adopted call with files costs the script. A quarter of `glacier_legs`' turn, on a crowded machine, was asking the heads for the right to publish. | Ask ahead, with the same bound on the answer's age |

**Programs.** Two trivial programs took the script 64 ms, and plain Python 7, on a crowded machine. The recorder was the suspect, but only a part of it:

- Each program hashed the C library, and the script hashed it again. Its real path is exempt, but the loader reaches it through the `/lib` link, which was not. 18% of the turn.
- After any program, each call searched *all* processes for one that shares the script's output: 22 to 27% of the turn. The search is meant to cover only new ones, unless a
  program may be in the middle of a fork. The recorder's own relay counted as such a program, for ever.
- That search reads each process's limits, by a function that the script wraps as a *change* of its limits. So each call described the whole process anew: 5%.
- The recorder scanned its log twice, searched `PATH` through the script's hooks, and renamed equal copies over each other, which makes ext4 write them out.

## A turn that changes the process

A call carries the script's state, and an attempt is adopted only if that is equal. The first `xarray.open_dataset` sets a variable, adds warning filters and fills two caches.
The first `plt.figure` fills two more.

| Option | |
| --- | --- |
| Adopt if the *fingerprint* is equal, as a resume does | It ignores caches, by a guess at which entries matter. A wrong guess would make a fresh run wrong that is right today. Nor would it help xarray, whose variable counts. |
| A scout reports the new modules, and the next spine imports them | Most of the change is not from imports. |
| **Lookouts** | Chosen. The first spine forks finishers for eight members. One whose next call has another kind ends all other scouts, and goes on as the spine. |

The loss then lasts for the shortest of eight members, and not for the first. With members of equal length it gains nothing. A first version also fired where the process changes *before* each
wait, and threw a good wave away. A spine whose own calls change kind now sends none.

**It is not cured.** Matplotlib's cache of colours gains an entry for each new one, and each entry voids all that has run ahead. The shape `colours` has four such turns, and
gets 0.41 where its like get 0.78. With a colour for each member's number, the spine learns to carry on through the turn, and so makes the same entries (24 s for an ideal 10). With one for each *result*, the loop would be serial. The sound cure is for a worker to say which libraries' code a task has run, so
that an attempt stands if only the others' caches differ. The first call that is given a future changes its function's kind too, which costs one step's wave.

**Lookouts have shown no gain on the benchmarks.** They do take over early: at about 12 s in `climate_ppe`, where the script's own first member ends at 31 s. But see the figures below.

## More than one spine

A spine with no time to spare splits in two, up to eight, and each forks for its share of the turns (`lanes.py`). A tree of forks over ranges of turns was not built: a spine
cannot jump to a turn, and has to go through the ones before it. `tracer_retry` on 256 slots was wrongly blamed on forking alone. It rewrites a JSON file of all members so far in each
turn, so its own lines grow with the square of their number.

## Memory

The bound on finishers rested on the memory of the latest ones, which are still waiting and have touched little. A turn that loads 400 MB for a moment would have done so in 32 processes at
once. The spine now also goes by the peaks of the script and of its ended children, which the kernel keeps. Such a loop then gets relays, and took 1.7 GB in all. The first eight lookouts are
forked before any of that is known. If memory does run out, the kernel ends scouts first.

## Figures

One run each, with right answers, five at a time on six cores each of an idle 32-core machine. The first column is from the earlier entry, and was not run again.
The second has longest-first, the lasting vanguard, the trial for kept files and the recorder's savings. The third has all of this entry, and an hour of other work on calls and start-up.
So the changes were not timed one by one.

| Loop | 2dca680b | 3328b50f | ff5f328d | The same, four times the members |
| --- | --- | --- | --- | --- |
| `flood_frequency` | 0.78 | 0.890 | 0.892 | 0.965 |
| `runoff_calibration` | 0.82 | | 0.838 | 0.939 |
| `tracer_retry` | 0.79 | | 0.820 | 0.950 |
| `snow_named` | 0.65 | 0.792 | 0.805 | 0.936 |
| `soil_namelist` | 0.80 | | 0.804 | 0.931 |
| `lake_particles` | 0.71 | 0.821 | 0.804 | 0.929 |
| `overturning_threshold` | 0.74 | 0.760 | 0.761 | 0.903 |
| `larval_drift` | 0.70 | 0.759 | 0.756 | 0.924 |
| `glacier_legs` | 0.75 | 0.657 | 0.738 | 0.810 |
| `aquifer_steady` | 0.74 | 0.769 | 0.734 | 0.878 |
| `surge_program` | 0.58 | 0.689 | 0.710 | 0.903 |
| `estuary_shell` | 0.60 | 0.661 | 0.676 | 0.790 |
| `warming_scenarios` | 0.62 | 0.660 | 0.676 | 0.830 |
| Median | 0.74 | | **0.76**, for 0.82 | **0.92**, for 0.90 |

Eight of the thirteen reach the 0.75 that each should. `cycles` gets 0.51, and `years` 0.38.

On 256 slots and 16 cores, `flood_frequency` gets 0.82 in 94 MB. `overturning_threshold` gets 0.53 in 2.2 GB: its slots sink from 250 to about 185 halfway, and the script ends 6 s after the last task. That was not traced.

A script that never waits, with the switch off and on, six runs each in turn: 50,000 calls take 1.83 s (1.74 to 1.96) and 1.91 s (1.78 to 2.20), and a plain loop 3.41 s (3.19 to 3.64) and 3.43 s (3.32 to 3.59).
That is 5% and 1%, but the runs vary by more, so the goal of 2% is not shown.

## What stands in the way

- **The first wave.** `warming_scenarios` and `larval_drift` still fill their slots only at 5 s, lookouts or not. `climate_ppe` was stopped at 105 s, where it took 109.5 before, though on four cores and not six.
  `aquifer_steady` now loses its first wave, which it did not at 3328b50f. None of that was traced. Two suspects: a lookout's state may not be the one that the script comes to, and a worker is now replaced
  after each attempt of a kind that the script has yet to call, which all of a lookout's are. If neither can be mended, lookouts should go.
- **The script's own turn.** `estuary_shell` ends 8 s after its members, and `surge_program` 4 s. The profile is spread thin over recording, publishing and starting programs.
- **Start and end.** The first task starts at 0.7 s, or at 2 s with SciPy, xarray or Matplotlib. With that and the exit, a run of 20 s cannot pass about 0.92.
- **Members of several calls** still drain for 2 to 4 s.

## Notebooks

A kernel's threads are all a library's daemons, so it could fork already. A scout only has to send nothing to the front end, and to end with its cell. The 62 tests of notebooks
pass with a scout forced at each wait.
