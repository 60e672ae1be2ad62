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
the items of both. After those fixes 2 of the 150 are wrong: an `Accumulate` task stores part of an
argument, which is then changed through the accumulator. That looks the same as an array that copied
what it was given. Also left: a task that replaces a stored argument looks like one that changes it
in place, and is refused.

The same question arises for two written objects that share an inner one. Merging them into one
version would carry every member of an ensemble through each task, and assuming that the shared
object never changes would refuse a shared log. So the second call waits, and the script is told once.
