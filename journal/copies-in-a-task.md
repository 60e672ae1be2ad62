# Copies that a task gets

## The problem

A result holds a copy of any part of an argument. In `step(build(params), params)` the task got two objects, where line by line it gets one. Tessel refused that
only if the task's code visibly tested identity. It missed a library's test, and a change to one copy that was read by the other and then undone.

| Option | Verdict |
| --- | --- |
| Refuse every such call | It stops that script, and any gather of results that keep `params`. |
| Sync first | Only the producer's report says that there are copies. So `step(init(params), params)` would wait too, though it has none. |
| Store each shared object's name in its version | The script's names differ between runs, and stored values must not. |
| Always take the call back, with orders | Each runs twice, and they retire one by one. |
| **The worker guesses, and the script checks** | Chosen. |

A version already says whether it shares anything. A worker that gets such an input takes equal objects for copies, and decodes the call again with stand-ins, as a
sync does. Its results are withheld until it retires. By then the script knows the truth, and a wrong guess is taken back. If a line's calls twice need the same
joins, its later calls start from those. Views are never guessed. A call that had copies and whose worker did not look is refused.

One version does not know that it has a copy: that of which the script has synced a part. After such a sync, every call says that its inputs may have one.

## Wrong guesses

- An array of objects was refused at first, as in a sync. That stopped `ds.isel(x=1)` beside a dataset with station names, so an arena can now hold objects.
- The refusal of unchecked calls stopped a call that had never run, since an input had failed. It now ends at a job's first failure.
- The script keeps one of all its equal views, `grid[1]` and `grid[1]`. The others needed numbers of their own for `is`.
- The parts of frames and datasets were not followed at all, but for a dataset's arrays, and so a sync left copies too. Now indexes, variables, `attrs` and `encoding` are.

## The cost

Seconds on four slots, before and after in turn, on a very busy machine (a load of 70 to 95 on 32 cores).

| | Before | After |
| --- | --- | --- |
| 80 steps of 50 ms, nothing shared | 1.43, 1.34, 1.22 | 1.70, 1.29, 1.38 |
| The same, each model keeps `params` | 1.61, 1.33, 1.18 | 1.83, 1.26, 1.26 |
| 1,200 empty steps, nothing shared | 1.94, 1.08, 1.46 | 3.11, 1.44, 1.84 |
| The same, each model keeps `params` | 1.60, 1.91, 1.36 | 6.26, 2.39, 2.71 |
| A gather of 2,000 results that keep `params` | 1.88, 1.76, 1.61 | 1.17, 0.80, 0.89 |
| 24 of `use(row(a, i), a)`, 50 ms each | 0.91, 0.50, 0.47 | 2.39, 2.01, 2.07 |

The calls of the last row run twice, and one at a time.
The third row seems to be noise: 4,800 such steps alone took 1.54, 1.65 and 2.24 before, and 1.46, 2.45 and 1.68 after.

For pandas columns, see [views of columns](views-of-columns.md).
