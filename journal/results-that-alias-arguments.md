# Results that alias their arguments

Line by line, `return state` gives the very object. From a worker it is a copy. Eight scripts of the
conformance table were silently wrong until this was dealt with.

| Option | Verdict |
| --- | --- |
| Wait at each call that has a mutable argument | Right, and serial. |
| Read from the source that a function always returns its parameter | Exact and free, so such a call gives back the argument itself. It covers `state = step(state)`. |
| Refuse whenever a worker reports sharing | Refuses `return {"params": params}` even when nothing changes. |
| Refuse when the argument's fingerprint has changed | Would refuse adding a variable to a dataset whose coordinates a result shares. |
| **Refuse when one of the shared objects has changed while both sides are named** | Chosen for the rest. It costs 0.9 µs for a call with a state and a dict. |

Only the worker can see sharing, and its report comes late, so the script keeps each call's mutable
arguments until then. Lists and dicts allow no weak references, so these are strong ones that a sweep
lets go of. That sweep goes by counts alone, since reference counts decide what a written object
carries, and so the bytes of a call.

Random programs that share on purpose were silently wrong in 17 of 150 seeds at first. Results that
only tasks read were never checked, and a shortcut took `a | b` for a computed value, though it keeps
the items of both. After those fixes 7 of 300 were wrong, from two causes.

**Contents cannot tell a change from a replacement.** An accumulator that lacks an operand may have
copied it or changed it, and so may a dict whose entry a task rebinds. Only a worker sees identity.
Marking borrowed objects in the stored form would cover the holder but not the source, which was
stored first. Reading the writers' source would have to guess which library calls are pure. So a
writer reports the fingerprints of the objects that it let go of, and that ends their links.

**A side may be gone when the report comes.** Keeping every side would store every link of a chain,
and waiting at each write would make `results.append(look(state)); step(state)` serial. A mistake in
a loop nearly always shows in its first rounds, so each line's first 16 calls keep their sides until
their reports are in. One loan for a run of equal calls was tried there, and refused a correct loop,
since the argument's parts differ from call to call.

With both, the same 300 seeds gave the right answer or an error. With replacements and more
accumulators added to the programs, 2 of 400 are still wrong: in one the script changes a side and
drops both, and in the other the old contents are put back.

Checking a view against the whole of a large array hashed 512 MB for each of 2,000 slices, in 67 s.
A report now says where the view lies, only that is hashed, and a `put` is never checked: 4.1 s.

The same question arises for two written objects that share an inner one. Merging them into one
version would carry every member of an ensemble through each task, and assuming that the shared
object never changes would refuse a shared log. So the second call waits, and the script is told once.
