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
change is in doubt it takes the earliest. So a budget that runs out gives an error, not an answer.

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

Two guesses about cost were wrong. Going through a version's copies at each use took 800 µs a call
for a list that grew to 5,000 entries, and one time of use for the whole version took 86 µs. And a
sampling budget alone stopped the correct loop `g(f(x)); x += 1` when reports were late, so the last
call's objects are always sampled.

## Cost

On a loaded machine, the script's peak memory was 72 MB after 3,000,000 calls that write a state and
read a changing dict, and 66 MB after 1,500,000 calls whose results all share. A worker's time for
one link of a chain went from 26 to 39 µs for a state with two parts that never change, and did not
rise for an array or a flat dict.

## What is left

A change that is undone exactly, with a copy used in between, shows only to a sample taken meanwhile.
Sampling everything at each call would hash a large dataset at every step of a chain that merely began
from it, and waiting for the report in its place would run an ensemble's members one by one. So this
one case depends on the budget. Small scripts never exhaust it.

The same question arises for two written objects that share an inner one. Merging them into one
version would carry every member of an ensemble through each task, and assuming that the shared
object never changes would refuse a shared log. So the second call waits, and the script is told once.
