# One budget of memory for a node

**The problem.** Thirty scripts ran at once on 400 machines of 4 GiB. With 128 slots a node, the kernel killed the node process on all of them,
and no job finished. With 64 it killed 56. Each death moved more jobs onto the rest, and nothing restarted a node. One job alone fits.

`python -m bench.crowd` shows it on one machine: ten jobs on three nodes of 32 slots and 1 GiB, with a stand-in for the kernel's killer.

## Causes

- **No bound.** Each job kept its idle workers for 60 to 120 s, and its template until its end. A node could hold jobs × slots workers, and counted only declared memory.
- **The node was the largest process:** 19 MB, and 50 kB for each TLS connection. So the kernel took it first.
- **Workers copied their template.** Each surveyed the libraries' objects as it started, and the counts of references dirtied their pages: 40% of its faults with NumPy, 75% with xarray.
- **Ties went by name.** Of thirty arriving jobs, 23 passed through each of the first 32 nodes, and 4 through the last. With a draw for each job it is 11 and 11.

## What each change gains by itself

These are single runs of the prototype, on `c57ca8d3` and three cores.

| Alone | Jobs right | Killed | Peak, of `--memory` | Seconds |
| --- | --- | --- | --- | --- |
| As it was | 0, in three runs | 3 nodes | 106 to 116% | |
| As it was, with no killer | 10 | | 123% | 51 |
| The survey in the template | 10 | 1 node | 100% | 63 |
| `oom_score_adj` | 10 | 177 workers | 123% | 50 |
| Restarts | 10 | 3 nodes, 181 workers | 120% | 57 |
| The budget | 10 | none | 83% | 52 |
| All | 10 | none | 82% | 49 |

| A worker's own memory, and its CPU to start | Before | After |
| --- | --- | --- |
| NumPy | 15 MB, 32 ms | 9.5 MB, 22 ms |
| xarray, pandas and SciPy, imported at the top | 49 MB, 153 ms | 26 MB, 57 ms |
| Those, imported in the task | 110 MB, 1,970 ms | 26 MB, 58 ms |

## As built

`a72bc777` and the new code ran in turn, on four cores of a machine that others used too. Some runs had tests beside them, at the lowest priority. No node was restarted.

| Options of `bench.crowd` | `a72bc777` | New |
| --- | --- | --- |
| None; the limit is 33 s | 0 of 10 jobs, all three nodes killed within 12 s, in three runs | 10 of 10 in 45, 47 and 47 s; nothing killed; peak 84 to 85% |
| `--libraries top --jobs 5 --memory 1536 --members 240 --seconds 4`, one run | 100 s; 254 workers killed; peak 229% | 71 s; nothing killed; peak 67% |
| `--jobs 1 --slots 16 --members 48 --years 2 --grow 150 --peers 0` | 26, 25 and 26 s; 100 to 130 workers killed | 28, 26 and 28 s; nothing killed; peak 85 to 92% |
| `--libraries inside --jobs 1 --nodes 2 --slots 8 --members 16 --years 2 --seconds 1 --memory 8000 --peers 0` | 17.6, 19.9 and 17.3 s; peak 13% | 8.9, 9.2 and 8.6 s; peak 5%, with [imports that were taken out again](#imports-in-a-tasks-body) |

The new code had the first forms of tours and of the other work on speed too, so not all of a gain in time is the budget's.

Stopping tasks early gains no time over the kernel's killing them, where the killer is as kind as this stand-in. It keeps the node, and blames no task.

## What the prototype had wrong

All of these came from reading it. None but the last showed in a run.

| It did | Which would have | Now |
| --- | --- | --- |
| Stopped tasks at 90% of what the machine had left | Let any other program's memory stop them | Only `--memory` stops a task, unless the node has over half of that ([why](where-the-time-goes/2-thirty-jobs-and-large-fields.md#a-first-run-killed-thirty-nodes)). The machine's makes one wait. |
| Charged each function its largest call, with a fall of 1/32 a unit | Run two tasks on 64 slots for a hundred units, after one outlier. Tasks whose peaks never coincide would have been held back too | A peak counts only once its function has filled the node, and falls by 1/8. |
| Stopped tasks that were within their declared `memory` | Broken the promise of that option | They are never stopped. |
| Walked each worker's pages in the node's loop | Stalled the node for 0.7 s on a worker of 50 GB, at 14 ms a gigabyte | A thread walks, and only on a node that is over 40% full, or for a worker's large programs. |
| Gave workers an `oom_score_adj` of 1000 | Had the kernel kill every worker before a stranger that takes all memory | A template has 100 more than its node, and a worker 200. |
| Evicted a template while a tour was on the node | Removed the files that its chains carry | A tour pins its template. |
| Left the stand-in nodes of `bench.fleet` without an answer to a task's first effect | Hung them | See [permits](permits.md). |

## Accounts

A branch's workers belong to another user, and the node must not trust its figures. So each branch has a budget of its own, and the node passes the others' sums on.

| Option | Verdict |
| --- | --- |
| The node measures and decides for all | It cannot walk another user's pages unless it is root, and each eviction needs a message. |
| A fixed part for each account | Thirty accounts would get 3% each, less than a template. |
| **Each decides, knowing the others' sums** | Chosen. The one that has waited longest has its need set aside by all, so none starves. |

The sums are up to 0.2 s old, so branches that start together can overshoot, and tasks are then stopped. A false sum can make others wait, as a branch
already could by keeping cores. It cannot take another below an equal part.

## Imports in a task's body

A worker that is forked with pandas loaded is like one that has run a task which imported it, and any call may get such a worker. So preloading is safe if the template's
import finds what the task's would have. The prototype took eight libraries, from anywhere in a task, unless a line assigned to `os.environ`. That is now narrower:

- Only NumPy, SciPy, pandas and xarray. Zarr reads files of settings as it loads, and netCDF may read an `.ncrc` that the script writes. It and h5py can depend on their order.
- Only imports that a task begins with. A later one may be skipped, or prepared for.
- Nothing if any line may change a variable, `sys.modules` or the search for modules, or if a variable has changed by the first call.
- Nothing on a node whose packages differ in version, which an import that never happens must not refuse.

What is left: a library that sets a variable between the job's first call and that task's first. Imports lower in the script have always had that gap.

**It was taken out again,** and is kept as [a patch](attempts/task-imports.patch). A second, model-run reading broke it in minutes: the pattern took
`os.environ[NAMES[1]] = "1"` for a read, so SciPy loaded without its variable, and the answer was silently wrong. An earlier task also saw SciPy's filters of warnings.
A better pattern would still let a guess about source text choose the answer. The gain was 17 to 20 s against 9, on 16 slots. To keep it, the template must
record what each import saw, as [a task's import does](what-an-import-saw.md), and a call that would have seen anything else must get a worker without it.

## Retries with more room

A task that the kernel has ended takes twice the cores each time, and for a while so does its function on that node (`core/crowding.py`). Before, 48 members that fit four at a
time stopped the job. A killed task joins no tour, since turns have no width.

## Restarts

`tessel up` gives each member a keeper. The prototype made that an option, because the fault tests kill members and count on their staying dead. They now set `TESSEL_RESTART=no`, and are unchanged.

| Option | Verdict |
| --- | --- |
| One keeper for a machine | `up` and `drain` would need a way to tell it of new and departed members. |
| A keeper that its member outlives | `down` could then not tell a member without one from a keeper between two starts. |
| **One for each member, with a lock file** | Chosen. It is a fork that shares its pages. `down` signals it first, and `up` replaces one that is pausing. |

`tessel node` and `tessel head` keep `--restart` off: systemd and Kubernetes restart and count processes themselves.

## Not done

On a node that memory limits, jobs take each other's idle workers at almost every unit. Six jobs on 64 slots and 1.25 GiB had about half of their workers too new to have been walked, and
the true total was 10 to 30% over the budget's, in processes that were starting or ending. Its peak was 92 and 98%. A job with an idle worker could be let go first, within a core of its share.

One template for all jobs with the same libraries. Libraries' own late imports, which each worker still makes.
