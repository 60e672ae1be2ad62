# Copies that a sync leaves, and three orders

## The problem

A sync could leave the script with two copies of one object. Tessel looked at both before each call, and before a `print` if it had time. A change
that was undone in between was missed. The rule had three bounds: only calls of the same task were searched for overlapping views, only 16 of those,
and a written source was brought up to date only if no later call wrote it. Reading the code showed more forms that no entry had: any view of a masked,
text, record or object array; a view that is synced before its array; and two copies inside one result.

| Option | Verdict |
| --- | --- |
| Refuse every such sync | It stops `sync(column(state)); sync(state)`, and any slice of a masked array. |
| Search more calls for overlapping views | A view can come from a call that has yet to be made. |
| **Join whatever can be joined, and refuse the rest** | Chosen. See `objects/sharing/healing.py`. |

Each view of an array that the script lacks goes into one *arena*, where only its own pages take room. A column touches every page of its array, though,
and an ensemble's arrays need not fit in the script. So the gaps have a limit of 512 MB. Past it a view is a plain copy, and a later overlap is refused.

The refusal found my mistakes. The random programs that change nothing shared were refused twice: the base of a view was only "some view" of it, and of two
written arguments that hold one object, either may have the script's own. My first mend for the second released the wrong one first.
A table of 161 kinds of view then showed that `grid[::2]` with joined axes, or one field of it, was refused. Those are now carried over item by item.
It also showed a wrong answer of my own: a slice of an array of objects arrived without its gaps, so `ravel` gave a view, which the sync then joined. It now keeps them.

## The cost

The script's CPU seconds for one sync, in turn with release 0.3.2, on a busy machine. The new code has other changes too, so this is not the rule's cost by itself.

| | 0.3.2 | New |
| --- | --- | --- |
| 1,500 rows of one pending array | 0.97, 0.92, 1.31 | 1.97, 1.41, 1.36 |
| 5,000 results that hold one dict | 0.32, 0.28, 0.23 | 0.47, 0.33, 0.47 |

The first took 2.7 to 4.0 while each view's overlaps were found twice. It is quadratic in both.

## Orders

- **Sets.** A table travelled only if the order of the present items needed it. Now it does if any slot differs, with the place where `pop` goes on. Subclasses
  had kept no order at all. An empty set cannot say whether it once held strings, so a call that gets one may run again on a resume.
- **Listings.** Line by line has no one order: it is the file system's. Sorting always would break scripts that are right now, since ext4 lists the same names
  alike in any folder of one disk. The order of the script's disk would depend on whether a pending file is there yet. So a node sorts only if its data is on
  another file system than the job's folder. What can still differ between runs is the order on a node that shares that file system, if it goes by age, and so
  also that of a cluster with both kinds of node.
- **A `defaultdict`'s views.** From Python 3.13, `list` reads the dict behind an exact view. A subclass for such views would need no waiting, but shows in `type`
  and breaks pickling by exact class. So a call waits while its table has a view.

## Not solved

**A task that gets two copies** was left to [a later change](copies-in-a-task.md).

**Equal immutable values** have no pair either: a worker can see that its result is its argument. They are not followed because each string and float of each call
would need a number. For a NaN that changes answers, since containers compare by identity first: `[x].count(x)` is 0 in a task that was given both.
