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
- The parts of frames and datasets, other than a dataset's arrays, are not followed at all. That is still a wrong answer, in a sync too.

