# The main job, the target, and why this design

**The job.** A researcher runs a sequential ensemble script and gets the line-by-line answer, many
times sooner. Thirty do so at once, each with up to 3 million tasks of 50 ms to 20 minutes, on 800
nodes of 64 cores, one of which dies every few minutes.

**The target.** The share of ideal speed, max(task seconds / slots, critical path) over wall time,
with two synced copies and every check on: 95% with 50 ms tasks. Second, ten times the best peer's
5,454 tasks/s, since the rate sets how many slots one script can fill.

## Why this shape

Ray, Dask and Parsl spend 180 to 300 µs of central time on a task, and keep 5 to 10 kB for it. None
stores a result twice or journals it. To do more than they do in a tenth of the time, in Python, the
central work has to be per something larger than a task, and the graph can't be Python objects.

| Decision | Instead of | File |
| --- | --- | --- |
| One master a script, as a child process; heads do nothing per task | One scheduler for the cluster: 30 scripts would need a million tasks/s of it | this one |
| Work moves, is stored and commits in units | Sending successors ahead to nodes that resolve dependencies | `units.md` |
| The graph is columns in mapped files | Chunks that are freed, with a separate spool for lineage | `graph-in-mapped-files.md` |
| The ledger says what is live, and nodes say where | A table of pack holders in the heads | `copies.md` |
| Values from the script stay on the master's disk | Replicating them like outputs: the script can always supply them again | `copies.md` |
| Decisions are state machines without I/O | Coroutines that do their own I/O, which no seed can replay | `simulator.md` |

## The baseline

Commit `04d3d5a` is the first that runs the main job from start to finish, and later measurements are
against it. Three runs of `python -m bench` on an otherwise idle 32-core AMD EPYC virtual machine,
CPython 3.11.7, 4 nodes of 4 slots; worst / median / best:

| Case | Baseline | Best peer |
| --- | --- | --- |
| Independent tiny tasks, done/s | 41,045 / 43,512 / 45,402 | 5,454 |
| Chain, µs a link | 41.4 / 32.9 / 26.3 | 181 |
| Ensemble of 50 ms tasks, share of ideal | 93.5 / 94.4 / 94.6% | 90% |
| Ensemble of 1 ms tasks | 68.8 / 70.4 / 71.2% | 18% |
| Stencil of 1 ms tasks | 23.9 / 24.0 / 24.3% | 15% |
| One task and its sync, p50, ms | 3.8 / 3.5 / 3.0 | 6.0 |
| A one-task script, s | 1.04 / 0.76 / 0.75 | 2.2 |
| 400 sums of one 512 MB array, s | 5.5 / 3.8 / 3.8 | 1.76 |
