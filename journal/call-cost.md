# What a call costs the script

## Problem

The script's process limited the whole system: `submit` gave about 50,000 calls a second, and a call
with a state object, a small dict and a path took 23 µs against a goal of 15.

The machine was shared, and the same loop ran either at full speed or about 1.5 times slower. So
times here are thread CPU time, the best of 40 runs of 150 calls, with old and new code running side
by side on CPython 3.11. It had no instruction counters, so work was counted in bytecodes and audit
events instead, with `sys.settrace`. `cProfile` was no use: it makes small functions look dear.

| Call | Before | After | Bytecodes | Audit events |
| --- | --- | --- | --- | --- |
| `square(i)` | 6.1 µs | 5.2 µs | 580 after | 6 → 3 |
| Read-write of a future | 10.2 µs | 7.4 µs | 1,217 → 893 | 8 → 4 |
| State object, dict and path | 23.3 µs | 12.7 µs | 2,576 → 1,529 | 25 → 6 |
| The same through two helper functions, as in `call-cost` | 31.2 µs | 15.0 µs | | |
| Sync of a list of results, for each | 1.7 µs | 1.2 µs | | |

## What was changed

**The guard on code compares memory** (`values/guard.py`). With one dataclass in reach it ran 700
bytecodes and raised 15 audit events, since reading a function's `__code__` or defaults is audited.
It grew with each function and class, so real models would have paid most. One comparison of two
lists now covers the words of functions, cells and class dicts, and the old test decides only when
they differ. Python 3.14 has no dict versions, so there a class's attributes are still looked up.

**Flat calls skip the encoder** (`values/flat.py`). What the keys of a call decide is worked out
once. A test holds its bytes to the encoder's. A first version was a lighter walk inside the general
path, and only went from 1,217 bytecodes to 1,041: the cost was in the layers, not in the walk.

**A view that is written again**, as in `update(grid[i])` in a time loop, takes the short way too, and
a view's first write is planned once, not twice: 6,569 bytecodes became 5,849.

**The search for a `try`** reads one audited attribute for each outer frame, where it raised three
events for every frame.

**Many results settle in bulk** if they are atoms, with one `marshal.loads`.

**Classes that a loop makes** are dropped from a task's roots after eight more have come. Passing 200
new dataclasses takes 1.2 s, with NumPy's import.

## Options that lost

| Option | Why not |
| --- | --- |
| An audit hook written in C | An event costs 145 ns with ours, and 105 ns with a built-in that does nothing. Avoiding events gains more |
| Hearing of `chdir` from the hook, in place of `getcwd` | It would miss compiled code that changes directory |
| Mapping the output spool, in place of `lseek` | A mapping cannot tell a printed zero byte from the file's end |
| Comparing a class's dict with a copy | `1 == 1.0 == True` |
| `gc.freeze()` at exit, which took the interpreter's exit from 0.10 s to 0.02 s | A file that only a cycle holds would never be flushed |

## Not solved

`square(i)` misses its goal of 3 µs. Two system calls, three audit events, the two random generators
and the state of the process are checked at every call, and no one of them is large.

The first write to an array or view costs over 4,000 bytecodes in 150 functions, and 3 kB, for its
cell, region, trap and loan. With 50,000 arrays, the collector adds about a third.

A task that takes versions must reach every class that a version could hold, so there the cost still
grows with the square of the number of classes: 8.9 s for 200.

A one-task script spends about 0.17 s on the imports of the members, and only then 0.17 s on those
of the first worker. Stopping the members takes 0.04 s.
