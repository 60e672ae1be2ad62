# Results that alias their arguments

Line by line, `return {"params": params}` holds the very object. From a worker it is a copy. Only the
worker can see that, and its report comes long after the script has gone on.

| Option | Verdict |
| --- | --- |
| Wait at each call, or each write, that could matter | Right, and it makes `results.append(look(state)); step(state)` serial. |
| Refuse whenever a worker reports sharing | Refuses results whose shared part never changes. |
| Read from the source that a function always returns its parameter | Exact and free. Kept, for `state = step(state)`. |
| Compare fingerprints of the shared objects at each barrier | The first design. Silently wrong in 2 of 400 random programs. |
| Mark borrowed objects in the stored form | The source was stored first. And the bytes would depend on how calls were fused, which lineage forbids. |
| **Follow identities on workers, and go through a log in the script** | Chosen. |

## Why fingerprints lost

Contents cannot tell a change from a replacement, nor an object from its equal. And a barrier comes
too late: a side may be gone by then. The patches for that were cut-offs (a line's first 16 calls, 64
followed objects, 256 shared ones), and beyond each the answer was silently wrong.

The present design turns that round. It asks whether a stale copy was *used*, and where the time of a
change is in doubt it takes the earliest.

- A worker follows every written object until it first changes, since no version knows whether it was
  copied from. A flag from the script would avoid that, but would change the bytes of calls, and so
  stop stored jobs from resuming.
- The script logs calls, syncs, and changes to its own objects, as numbers. The log is read in
  program order as reports come in, so a dropped side needs no version to be kept.
- A sync puts the script's own object in place of a copy. That began as a way to the right answer,
  and proved necessary: with two copies in the script, a change and then a drop cannot be told from
  a drop and then a change.

## What random programs found

Running 40 programs in one script made thousands of seeds affordable. Programs over dicts were wrong
in 1 of the first 480. Programs over array views were wrong in 67 of 1,600:

- A new view refers to its array's base, which was not watched if the array had been laid out with
  gaps. The first design had this fault too.
- A call could write memory by one name while it read a copy.
- Two events between the same two calls had the same time, so times now have fractions.
- Two views of a dropped array overlapped, and nothing linked them.

Programs that change only what they never share must not be stopped, and at first some were. So were
scripts that merely read a shared xarray, SciPy or masked object, which fills caches in it, and one
that swapped two arrays between written arguments.

Going through a version's copies at each use took 800 µs a call for a list that grew to 5,000
entries, and one time of use for the whole version took 86 µs.

## Changes that are undone

`r = wrap(x); x[0] += 1; y = use(r); x[0] -= 1` shows only to a look at `x` taken in between. At first
such looks had a share of the time. With that share used up, 93 of 800 programs from
`tests/programs/undone.py` were silently wrong. There were three holes: the script's looks, a
worker's looks along a fused chain, and a replay, which applied 32 logs before it looked at all.

| Option | Verdict |
| --- | --- |
| Wait for the report before using a result | Runs an ensemble's members one by one. |
| Trust a line once its first reports show no sharing, or read that from the task's source | Wrong for `if best: state.kept = x`, or an operator that wraps its operand. The only way out is then to refuse a correct script. |
| Look at every kept object at each call | Quadratic in `[use(r) for r in results]`. |
| Trap the sources | Compiled code refuses a trapped array inside a library's object, and each trap needs a search for iterators. |
| `mprotect` | A system call that writes such memory fails. |
| Soft-dirty bits | Not built into the kernel tried, and clearing them affects the whole process. |
| **Look at a call's suspects, always, and make looks cheap** | Chosen. |

A version's *suspects* are the objects given to the calls behind it, until reports clear them. A
synced object is a suspect of every version for as long as another copy may exist. A compiled digest
looks at dicts, lists, plain objects and small arrays. For larger arrays the kernel notes written
pages, through `userfaultfd`: a scan of 64 MB takes about 20 µs, and a hash 3 ms.

Seconds from the first call to the last result, on 8 busy cores, one run each. In the first five, 8
members each spin up for 2 s and then take 500 or 1,000 steps, so 16 s is serial.

| Script | Budgeted | Now | Now, without `userfaultfd` |
| --- | --- | --- | --- |
| Members begin from one array of 256 MB | 2.9 | 2.4 | 2.3 |
| From an xarray dataset of 256 MB | 2.9 | 4.4 | 17.6, or 3.3 with `put` |
| From a list of 20,000 dicts | 3.1 | 3.8 | |
| Each step reads the next row of one array, 80 kB | 3.5 | 5.7 | 20.2 |
| Each step reads the next of 1,000 arrays, 80 kB | 3.7 | 5.9 | 20.0 |
| 32 chains, each step reading the next of 1,000 dicts | 0.9 | 1.6 | |
| 30,000 results that hold their argument, each used once | 1.8 | 2.0 | |
| A list is given 10,000 dicts that the script keeps | 1.8 | 4.5 | |
| A task appends a new dict to a list, 50,000 times | 5.9 | 3.0 | |

Two first attempts were too slow. Guarding only large arrays left the chain over 1,000 arrays at 19 s,
so smaller ones are pooled. And comparing all of a growing list at each link took 44 s, or 25 s with
dict versions, so a worker reads from the bytecode that a task only appends.

Of the next 15,000 such programs, 4 were wrong, from three faults. A sync replaced an object while
the script held its `__dict__`. A result that was such a dict went unreported if its source had been
handed on without being stored. And a sync could use only the newest copy that the script had had, so
if that was gone it left the script with two.

## Cost

On a loaded machine, the script's peak memory was 72 MB after 3,000,000 calls that write a state and
read a changing dict, and 66 MB after 1,500,000 calls whose results all share. A worker's time for
one link of a chain went from 26 to 39 µs for a state with two parts that never change, and did not
rise for an array or a flat dict.

## What is left

A look costs time for each suspect, so a chain that is given n distinct objects, which the script
keeps, takes time in n² while its reports are out, or for good if it keeps them too.

The time budget still decides how soon a dropped argument is found to be gone if it is in a cycle.
Until then a change to its copy is refused. No answer depends on it.

A script that only moves a view between written arguments is refused if another view of that array is
in use, since the pending write may have changed it. That stopped 1 of 4,000 harmless programs.

A task that gets both copies cannot be given one object, since only a later report says that they are
one, and waiting for it would make `model = build(params); step(model, params)` serial. Refusing would
stop that same script. So only code that visibly tests identity was refused, until [workers joined them](copies-in-a-task.md).
Nothing sees a change that is undone inside one task, or between two calls if the script has two copies.

The same question arises for two written objects that share an inner one. Merging them into one
version would carry every member of an ensemble through each task, and assuming that the shared
object never changes would refuse a shared log. So the second call waits, and the script is told once.

## A stale value before the error

`twins/synced-attributes-outlive-their-object` is always refused. But on an overloaded machine, in 2 of 13
runs, its second task's stale line was shown first. A pause at each of six places in the script did not
make that certain. My guess, not confirmed, is that a sweep can clear the synced dict as a suspect, so that
its change is seen only by a later look. It is not fixed, and the case is marked `too late`.
