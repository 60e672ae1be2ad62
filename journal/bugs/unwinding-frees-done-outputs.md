# Ctrl-C or an exception freed done outputs

**Found by** a model-run test of the core as its clients see it.

**How it showed.** One Ctrl-C in `for run in [simulate(n) for ...]` deleted 39 done outputs. The resume ran them again, and
stopped if they were random. An exception did the same, and with `Accumulate` it freed every update.

**Cause.** Unwinding drops the futures that only the stack held, and the link sent those drops like any others. The replay
that ends a failed run dropped its logs too.

**Fix.** `script/drops.py`. A drop counts only once the script goes on: it calls a task, waits for one, or ends with status 0.
Inside a handler that counts only for versions made there, and after an interrupted wait or a task's failure only a call counts.
What is held when the script fails is never freed.

**Not chosen.** Asking in the future's finalizer whether an exception is in flight. That misses weak references' callbacks, and
a `main` that catches Ctrl-C and returns 1. Holding every drop for one more batch would have kept chains from fusing.

**Cost.** Each call takes one more Python call. What a script drops after its last call stays stored while it works on its
own, unless the nodes are short of room for 3 to 6 s. So a handler that takes longer than that on full disks can still lose outputs,
as can one that returns and then calls more tasks.

**Test.** `tests/resume/test_unwinding.py`.
