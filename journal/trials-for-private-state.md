# Trials for what libraries keep privately

Four tasks called `grid(step)`, which was `if _grid is None: _grid = make(step)` in an installed library. They gave `[6, 12, 6, 12]` for
`[6, 6, 6, 6]`, with status 0. The change looks like a cache's fill, and [plain ensembles make such fills](limits/private_state.md).

| Option | Why not, or why |
| --- | --- |
| Run one call twice in a process, as for compiled state that cannot be sent | The second run finds its own grid, and agrees. The state has to be another call's. |
| Send the filled value to a trial | A connection cannot be sent. Large tables, `lru_cache`s and compiled variables are not even seen. |
| Try only calls that are seen to fill something | It misses the same places, and SciPy and xarray are seen to in any case. |
| Take the call back for its trial | Its readers run again too, so a pandas pipeline that ends in a database would insert twice. |
| Run the earlier calls anew for each trial | The cost grows with the square of the number of functions. |
| **Keep one worker for each function's first two calls, and only compare digests** | Chosen. The job's first such call usually makes its own worker that one. |

I first let a lost worker's history go, and tried two later calls instead. That missed a set-up task's state after a node's death. So the
tried calls' inputs are kept, and a new worker runs them again. That is dear with `--reuse`, where an edited function's trial
repeats two calls of each earlier one. A bound of 10 s, with a notice, would have left a wrong answer.

The kept worker is exempt from the rules that replace others: a model's memory that cannot be put back, and files that a library may
have kept. Its calls come in program order, so line by line has those too. Under the first rule, calls that ran such a model had no
trial, and were silently wrong. Under the second, it turned away a call that had run again for a changed file, and a correct script
stopped for want of a trial. A worker that a *real* call has spent is still replaced, since it may hold that call's outputs open. So such
a job runs its first call once more. A failed trial stops the job only as the call retires: until then it may just have lacked a
model's state, which can be sent, and its next attempt gets a new trial. The cost of those runs was not measured.

Noise needs more care than in a model's trials, since nearly every job now has one. A duration, rounded, is often the same in two
cold runs and less in a warm one. So one clean run has clocks that jump. An output that only tests a duration against a bound, and
passes it only when warm, still stops the job once. So may a coarse random one, though it must first agree in six pairs of runs.

## Stops in vain

Correct pandas scripts were sometimes stopped. I expected unstable digests, but about 25 kinds of pandas and xarray result were the same
warm and cold. A log of each run showed the first cause below. The others came from scripts that were written to look for more.

| Cause | Remedy | Not chosen |
| --- | --- | --- |
| A worker digests only its first two calls of a function, and did so in trials too. A kept worker that had also run a call with no library gave no answer. | A trial always has digests. | |
| An input was never stored, since its maker shared the call's unit. | Those of each function's first two calls are stored and kept, whatever their size. A later call that lacks one is passed over. | Lineage would repeat the maker's effects, and stop if it draws. |
| `np.empty` and `np.ma.masked_all` can give the same bytes in each new worker, and others in a used one. | Before a stop, one more run has NumPy fill new arrays with other bytes. What a mask leaves visible has its own digest. | glibc's `M_PERTURB` misses NumPy's cache of small blocks. |
| The script removed a file during the kept worker's run, and wrote the same again. | If two runs found different files, the difference has to show in six more pairs. | Ignoring that run would hide real state. |

So a real stop takes one more run, and a fused chain stores up to two more calls' inputs for each function. Neither was measured.

## Calls with GPUs

Calls with `gpus` or `nodes` had no trial, and two that shared a library's cache printed `1 2` for `1 1`.

| Option | Why not, or why |
| --- | --- |
| The kept worker claims a GPU for each trial | Between trials it would still have memory on a device that another call holds. |
| It holds one for the whole job | With one GPU, no call could run. |
| Refuse such calls if they reach a library | Every GPU task does. |
| **One unit claims the GPUs, runs the earlier calls and the tried one, and ends its worker** | Chosen. |

That has the square cost which the kept worker avoids, but only after a call with `gpus`. By count, not by measurement: one GPU function
costs two more runs, not one, and each later function repeats both of its tried calls twice. `nodes` alone needs none of this: a call that
starts nothing on its other nodes can be tried on one.

A result may name its device. So clean runs claim the same number, and if two runs had different devices, a difference has to last six pairs.
[A trace of CUDA's start](https://github.com/NVIDIA/cuda-checkpoint/issues/10) shows it trying MPS's socket even where there is none, which
would have excused each real call. For a call with `gpus`, a socket that is absent now counts for nothing. For others it still counts, since
their kept worker would hold memory on unclaimed devices. A *running* MPS or persistence daemon still excused each call, and four printed
`[6, 12, 18, 18]` for `[6, 6, 6, 6]`. Only their paths tell them from a database, so those now count as absent. A call that connected only to its own
socket was wrong too, and is now tried, with or without GPUs. A fixed port or an abstract name still counts, since a trial would take it from
the call that runs beside it. All of this was run with stand-ins, and not on a real GPU.

## Cost

Seconds for the ensemble alone, on 4 slots and two cores of a machine whose load was 100 to 170. Old is the same code with no trials.
They ran in turn. That was before the kept worker could be rebuilt, which these runs do not need.

| Ensemble | Old | New |
| --- | --- | --- |
| SciPy, 4 calls of 1 s | 1.27, 1.25, 1.38 | 2.11, 2.18, 2.22 |
| The same, with a time in each result | 1.24, 1.34, 1.23 | 4.28, 4.05, 4.13 |
| pandas, 4 of 1 s | 2.19, 2.01, 2.35 | 3.20, 4.09, 3.36 |
| xarray to netCDF, 4 of 1 s | 4.37, 3.18, 3.36 | 3.97, 4.47, 4.52 |
| Matplotlib, 4 of 1 s | 2.90, 4.81, 4.48 | 16.59, 18.60, 19.17 |
| SciPy, 160 of 50 ms | 2.70, 2.99, 4.81 | 2.59, 3.92, 3.28 |

The Matplotlib row is from before a fix, and from the worst of the load: a warm `pyplot` changed nothing, so its trial gave no digests
and was repeated. One run afterwards took 4.04 s.
With a time in each result and calls of 4 s, one run took 13.0 s. Trials go one at a time, so several different functions that are
each called once, and used to overlap, now add up. That, and the space for kept inputs, were not measured.
