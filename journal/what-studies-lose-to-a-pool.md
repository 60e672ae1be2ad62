# What studies lose to a pool

The targets were a geometric mean of 1.15 times a hand-made pool, and no study over 1.15 with `stateless=True`. **Both are missed.**
[Earlier figures](trials-off-the-critical-path.md#what-the-rest-of-the-gap-is) came from before run-ahead was the default.

## Two passes over all eleven

Seconds on six cores, one run each, with five studies side by side on an otherwise idle 32-core machine. In the first pass the ways ran in the order of the columns. In the second each study began with another.

| Study | Pool | 248c519b, no run-ahead | 248c519b | Declared | Pool | 248c519b | 86b42f1b | Declared |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `cdo_chain` | 34.1 | 43.4 | 32.3 | 30.6 | 25.8 | 31.6 | 28.2 | 27.9 |
| `climlab_sweep` | 39.0 | 69.6 | 55.5 | 33.2 | 29.8 | 62.0 | 57.9 | 34.4 |
| `f2py_legs` | 26.8 | 44.1 | 34.1 | 28.0 | 23.5 | 28.7 | 30.3 | 27.1 |
| `fair_ensemble` | 36.0 | 41.8 | 36.8 | 35.1 | 26.5 | 34.0 | 32.2 | 34.3 |
| `fortran_folders` | 34.0 | 43.8 | 32.7 | 32.3 | 26.8 | 31.2 | 31.2 | 30.0 |
| `member_figures` | 28.0 | 32.2 | 31.7 | 31.0 | 26.4 | 35.1 | 32.8 | 31.7 |
| `numba_restarts` | 19.3 | 22.0 | 22.7 | 22.2 | 18.3 | 21.4 | 21.7 | 21.9 |
| `scipy_calibration` | 37.2 | 44.7 | 42.2 | 31.4 | 39.8 | 42.2 | 31.0 | 45.7 |
| `sklearn_bootstrap` | 24.7 | 33.2 | 31.8 | 29.9 | 26.8 | 32.8 | 32.7 | 28.6 |
| `xarray_lazy` | 11.6 | 19.8 | 20.7 | 17.1 | 10.1 | 23.4 | 20.7 | 18.2 |
| `xarray_pipeline` | 20.0 | 25.8 | 23.1 | 20.6 | 15.9 | 20.9 | 28.1 | 23.0 |
| Geometric mean of the ratios | 1 | 1.35 | 1.19 | 1.04 | 1 | 1.35 | 1.31 | 1.23 |

- The same code has 1.19 and 1.35, so the step from 1.35 to 1.31 proves nothing. In the first pass the host was busy, most of all early on, which I take to have slowed the first two columns.
- No study is more than 5% slower with run-ahead. With that bias, a loss of a tenth could hide there. The three whose units I logged had no more runs than their calls and trials.
- `scipy_calibration`'s 1.66 did not come again. Its runs take 31 to 46 s in any way, and 1.20 times the pool on four cores.
- `xarray_pipeline` ran last, so its 28.1 had four neighbours and its 20.9 had fewer. At a third of the size on an overloaded machine, old and new took 13.7, 15.6, 12.8 and 14.1, 14.6, 13.8.
  There the medians of `xarray_lazy`, `numba_restarts` and `sklearn_bootstrap` differed by 5% at most, either way.

## Where the time goes

From samples of each process, on four cores of a busy machine. No cause is large, but for trials.

| Cause | Cost | Done |
| --- | --- | --- |
| Tessel's own imports, and the session's start | 0.5 s before the script's first line | No |
| Listing what imports have made, and seeking generators there | 0.6 s in the script, somewhat less in each template beside it, and 0.2 s in each worker whose task imports more | The list takes 0.35 to 0.45 s for 0.55, with the same holders. To hold the collector off meanwhile gained nothing. |
| [Frames at a chunk's edge](frames-at-a-chunks-edge.md) | Half of a worker's late imports, by chance | Yes |
| Collections at the exit | 1 s with scikit-learn, which has joblib's tracker. Numba and open netCDF datasets had them too. | For the first two |
| A round of syncs and an append for each task of 55 ms | 6 ms of CPU a task, in the master, the nodes and the head | No; see below |
| Copying, hashing and syncing files twice | A fifth of `cdo_chain`'s CPU time | No |
| Files that are shown late | 1.3 s at the end of `numba_restarts`. It seems that all its chains count as critical, and so end together, and that nothing is staged before its task retires. | No |
| A dataset with chunks as an argument | `xarray_lazy`: 0.15 s a call in the script, and a tenth of the call in the worker, most of it to see that `load` has changed no value | No |
| New workers for trials and first calls | `xarray_pipeline` has eight workers for four slots, and each makes the late imports | Only as above |

I tried letting outcomes linger 150 ms while their node has units queued, even if the script waits. For 540 tasks, the master, nodes and head took 2.6 and 2.6 s of CPU, for 3.2 and 4.1.
That is about 3% of the run's, the wall time did not show it (10.7 and 10.9 s, for 9.1 and 11.3), and every wait on a busy node would pay. It was a change of two lines, and is not kept.

## Trials

`climlab_sweep` is one wave, and takes twice the pool's time. Its trial starts within 30 ms of the first call's end, so nothing is left to schedule better: a call after another call takes two lengths.
Three stages take 48.8 s for 24, as before. [The chain of six lengths](trials-off-the-critical-path.md#three-stages-cannot-reach-15-times-the-ideal) is the check itself, and each shorter one that I could think of misses something that is found today.
