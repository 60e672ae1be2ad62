# Trials off the critical path

At c57ca8d3 an f2py ensemble took 70 s where a pool took 22, and one wave of netCDF writers took five task lengths. The summary reported 66% of
ideal for a true 32%. L below is one task's length. [The manual](../docs/libraries.md#what-trials-cost) has today's table.

## What each change gains

Wall / CPU seconds on six cores of a busy machine, one run each, for the first five rows.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Models' trials run aside and together, and readers stand | `f2py_legs` | 76/342 | 56/322 |
| And a leg starts from what the leg before it left: 18 trials for 180 calls | The same; the pool took 26/149 | 56/322 | 35/193, 31/173 |
| [An import's listing is the import's](what-an-import-saw.md) | Six netCDF writers | 29/97 | 15/54 |
| An entry that was no setting when it came is none when it goes (xarray's `REF_COUNTS`) | `open_dataset` in the loop | 26/59, and a resume skipped 2 of 15 | 9/32, and it skips all |
| The kept worker catches up on skipped calls | `--reuse` after an edit | 20/28 | 15/22 |
| The kept worker's trial takes no slot | Three stages of SciPy | 9 L | 8.2 L |
| A function's first *calls* get new workers, and not its first *units*. Any clean run goes beside the kept worker's | The same | 8.3 L | 6.1 L |
| The tripwire goes past the hook for `mprotect` | A call that names an f2py module | 4 ms or 120, by the address that the model got | 4 ms |

Those 4 ms are still a hundred faults: encoding the module touches its class, which shares a hidden page with the model's variables.

## Three stages cannot reach 1.5 times the ideal

The check is that each function's first two calls give the same after *all* earlier tried calls, in one process. For three functions that is a
chain of 6 L, and the ideal is 3 L. It takes 48.4 s for 24, where it took 72. One wave takes 40.3 s for 20. Both ran once, with tasks that sleep, on a busy machine.

| Option | Why not |
| --- | --- |
| A tree: first calls in a trunk, and each second call on a branch. 4 L | A later function no longer runs after an earlier one's second call. That misses what is found today, as when the first call sets a default. |
| Start the trial with the first attempt | It saves no link of this chain. It would halve a lone call at a job's end. But it is not yet known whether that call reaches a server, and to stop it there ends the kept worker. The next trial then repeats two members of the ensemble, to have saved the length of a plot. |
| Make a function's only call on the kept worker, with no comparison | That worker has only the tried calls' state, so a count of calls would be wrong with no sign. |
| No trial after a call that changed nothing | It would give 3 L here. See below. |
| Trust SciPy's ufuncs, as NumPy is trusted | It would meet the figure, and help hardly any script but the benchmark's. |
| **`stateless=True`** | Chosen, for those who can say so. |

### Seeing that a call has changed nothing

The script has a survey of all that a library's modules and compiled variables lead to (`ambient/installed/surveys.py`). I took it around three equal calls in a new process.

| Call | The first changes anything | The second | ms |
| --- | --- | --- | --- |
| SciPy: `special.gamma`, `solve_ivp`, `gaussian_filter`, `norm.cdf` | No | No | 10 to 51 |
| SciPy: `linalg.solve`, `minimize`, `rfft` | Yes | No | 10 to 36 |
| xarray's `mean`; a random forest | Yes | No | 101; 224 |
| pandas' `groupby` | Yes | Yes | 54 |

So it tells much more than I had guessed. The first row could do without trials. For all but pandas the tree above would lose nothing, since the second call adds nothing to the first.

It is not used, because the survey is no proof. It follows pointers four deep, into blocks of 64 kB at most, and leaves out NumPy and the standard library. A compiled
library that changes a large table in place is caught by a trial today, and would then be silently wrong. To close that, compare every page that the call has written,
less counts of references and free blocks. That is the next thing to try.

## The last call

`xarray_pipeline` ends with one call, which writes a Zarr store. It ran four times in a row, for 7.1 s of a run of 30 on a busy machine.

| Run | Why | Now |
| --- | --- | --- |
| The first | | It stands. |
| The second | Zarr lists the environment as it is imported, and lacked what netCDF4's import had set in an earlier task. | A line of one or two calls is given such variables at once. To do so for all lines would keep their calls out of tours. |
| The trial | | As before. |
| One with skewed clocks | The trial differed. Zarr's threads race, and an output says in which order its files were written. | It starts beside the trial, if the call has threads and several files. |

The store's digest is what differs. That its order of writing is the cause, I inferred from the code. Chance there also excuses the store's contents, so the two should get a digest each.

## A trial that stops early

One run cannot prove independence: `if (allocated(k1)) deallocate` really reads what the last call left, and poison there crashes it. But as
`init` returns, the Lorenz model's digests are the same from a new and a used start, and take 3 ms. A trial could stop there, for a projected
1.1 times the CPU in place of 2.

It is not built, because the model's digest is only half of the state. `old = model.forcing` before `init` leaves the model the same and the
task different. Digests of the task's locals miss what has gone into a generator, a library or an open file. The sound rule that I found is that
nothing has come *out* of the model: its first use is a call with scalar arguments whose result is dropped. That needs proof that no view of a
variable was read before, which a worker lacks today. The script's tripwire could give it. Legs would gain a tenth, and single calls nearly half.

## Verdicts

The prototype wrote one blocking note for each trial that passed. A bit in the call's record cannot be had, since the record is appended before
the trial starts. It would also say too little: a verdict holds only for one true state, which an edit can change. So a verdict is eight
bytes, a digest of the call's fingerprint, that state, and what it made and left. They go in one note for each batch of retired calls, with no wait.
The ledger's format is as it was.

My mistake: those notes used request 0, which was sometimes the script's first fetch too. Their answer ended it with empty values.

## Faults

A trial aside that lost its node fell back to taking its call back. That taught the line its habits, and so ended its trials aside for good: with
a death every three minutes, always. It now goes back in the queue. A crash still falls back, since it may be the state's doing.

A trial that fails wastes those that have begun beside it, at most one run for each call. Waiting for a line's first verdict would avoid that, but make one wave last 3 L.

## The declaration

`--check` first compared a normal run with the line-by-line one. Calls that the script makes one at a time all go to one worker, so a false claim passed.
Now each call of that run gets a new worker, if any task is declared stateless. The declaration is in the task's digest: without it, no result that had no trial is reused.

## What the rest of the gap is

I expected [a quicker start and exit](starting-and-ending.md) to close most of it. They gain 0.5 to 1.4 s, which hardly shows. Seconds on six cores, each way in turn, five runs side by side:

| Study | Pool | Dask | 2dca680b | 13b6b75f | Declared |
| --- | --- | --- | --- | --- | --- |
| `cdo_chain` | 23.3, 22.4, 22.8 | 27.8, 26.2, 24.5 | 37.0, 28.6, 28.9 | 32.6, 37.4, 28.1 | 25.7, 32.5, 35.3 |
| `fortran_folders` | 25.6, 25.6, 23.7 | 30.2, 29.4, 29.0 | 36.7, 30.6, 29.7 | 33.2, 33.5, 29.2 | 28.8, 32.8, 27.9 |
| `member_figures` | 24.8, 27.2, 28.2 | 34.5, 32.4, 35.7 | 34.4, 35.2, 34.2 | 32.7, 33.8, 30.7 | 31.5, 31.0, 32.4 |
| `numba_restarts` | 19.7, 17.7, 17.9 | 20.5, 21.7, 19.8 | 23.1, 21.1, 24.5 | 22.0, 22.7, 22.5 | 21.9, 20.6, 21.5 |
| `xarray_pipeline` | 22.5, 19.2, 18.8 | 27.9, 28.7, 25.3 | 30.7, 33.0, 34.3 | 27.4, 26.9, 29.4 | 23.4, 22.8, 22.8 |
| `xarray_lazy` | 11.2, 9.9, 9.4 | 14.2, 15.7, 12.7 | 19.2, 20.2, 20.3 | 16.3, 20.0, 20.4 | 15.0, 14.0, 13.9 |
| Geometric mean of the medians' ratios | 1 | 1.26 | 1.43 | 1.42 | 1.25 |

Only `xarray_pipeline` and `member_figures` gained by more than their runs' spread. The first two have no trials, so their last two columns are the same program, from 25.7 s to 37.4. They store
gigabytes twice and sync them, and I suspect the disk that five runs shared; I did not measure that. The earlier 1.04 with the declaration came from runs on an emptier machine, and does not stand.

The other five studies' first runs were lost to a time limit that I had set too low. A second try, on a noisier machine and without the old code, ran out of time before `sklearn_bootstrap`:

| Study | Pool | Dask | 13b6b75f | Declared |
| --- | --- | --- | --- | --- |
| `climlab_sweep` | 30.8, 33.6, 34.4 | 35.5, 41.9, 48.2 | 62.3, 53.1, 52.9 | 38.3, 37.9, 29.9 |
| `f2py_legs` | 22.8, 23.7, 19.7 | 23.2, 23.6, 21.7 | 26.4, 26.2, 29.7 | 23.8, 23.9, 27.8 |
| `fair_ensemble` | 31.4, 31.6, 26.0 | 38.7, 27.3, 40.1 | 26.2, 28.1, 27.6 | 29.4, 30.4, 29.5 |
| `scipy_calibration` | 32.3, 34.8, 30.8 | 53.2, 48.3, 43.2 | 53.6, 53.7, 50.1 | 39.4, 42.4, 49.5 |

`scipy_calibration` took 1.10 times the pool in the earlier table. Whether 1.66 is the machine or a regression is not known: time it first, old and new in turn.
The line-by-line runs were made on another machine. Eight studies had its digests. `climlab_sweep` and `fair_ensemble` had others, in all four ways alike, the pool included.
I suspect the processor, and did not check.

`xarray_lazy` finishes, in parallel. Its calls load a read argument, so a worker has to read the files again to see that the values are unchanged, which is a tenth
of each call. The script encodes each dataset four times, for 0.4 s a call. An unedited `--reuse` of each study ran no call, and `--dry-run` said so.
After an edit, the skipped calls that were tried still run again before the edited function's trial, and a dry run now says how many.

Still open: [models that share a library's dict](library-tables.md) need the declaration. Legs that the script waits for, or that a scout began, inherit nothing. The script
looks only 128 large tickets ahead, which bounds the trials that run at once. A dataset with chunks is not known again by a resume if the script rewrites its file, since Dask names it by the file's time.
