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
chain of 6 L, and the ideal is 3 L. It now takes 48.9 s for 24, where it took 72. One wave takes 42.3 s for 20. Both ran once, on a machine with a load of 117.

| Option | Why not |
| --- | --- |
| A tree: first calls in a trunk, and each second call on a branch. 4 L | A later function no longer runs after an earlier one's second call. That misses what is found today, as when the first call sets a default. |
| Start the trial with the first attempt | It is not yet known whether the call reaches a server. And it saves only the chain's first link. |
| Make a function's only call on the kept worker, with no comparison | That worker has only the tried calls' state, so a count of calls would be wrong with no sign. |
| No trial after a call that changed nothing | Nothing shows that. Large tables, `lru_cache`s and compiled variables are not seen, which is why there are trials. A proof over the whole heap would fail for any first call that imports something late. Not built. |
| **`stateless=True`** | Chosen, for those who can say so. |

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

With four members, FaIR takes 6.5 s where the pool takes 3.1, trials or none. The script's imports take 2.4 s against 1.0, and its exit 1.2 s against 0.4.
So studies of 25 s cannot come within 1.15 by cheaper trials alone. Dask's twins were not run again; at c57ca8d3 they took about 1.2 times the pool.

`xarray_lazy` gave no result within 125 s in the three measured runs, and I did not establish why. That code still had a crash which the study met twice
elsewhere: a new variable at a freed one's address passed for it, since a dead weak reference and a missing attribute are both None. With that mended,
one run on four crowded cores took 53 s, and 57 declared, for the pool's 44.

Still open: climlab models that share one unchanging dict run one at a time. Legs that the script waits for, or that a scout began, inherit nothing. The script
looks only 128 large tickets ahead, which bounds the trials that run at once. A dataset with chunks is not known again by a resume if the script rewrites its file, since Dask names it by the file's time.
