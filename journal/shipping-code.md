# How code and globals reach workers

## Problem

A task must see the user's functions, classes, globals and class attributes as they were at its
call, on nodes with no shared filesystem, for about a microsecond a call. No line may run twice.

## Options

| Option | Cost a call | Why not |
| --- | --- | --- |
| `cloudpickle` the function at each call | 20 µs for one helper and one constant; 102 µs with a dataclass | Slow, and it imports the user's modules on workers |
| Ship the source, and import it on workers | Not built | A module that appends to a file, or reads one, does so again on every node |
| **Scan once, and guard** | 0.6 µs for 20 names | Chosen |

The scan follows names in bytecode. Immutable values go once, with the code, and each call checks
their identity. Mutable values, and names that have ever changed, go with each call. All of the
user's modules travel this way, so workers never import them. The digest comes from normalised
bytecode, which needs no source text and so covers notebooks and generated methods.

A task can meet code that it does not name, in an object that another task made. Tracking which
version holds which class would cost memory for each task. Instead, any task with inputs gets every
definition that a value could hold. Those stay out of its digest, since the producer's digest covers
them; otherwise editing a diagnostic's class would run the whole model again.

## Wrong guesses

- The guard was first generated code, on the guess that a loop would take three times as long. For
  20 names it measured 0.59 µs against 0.64, so it is now a loop.
- "Not under `site-packages`" was taken to mean the user's code. NumPy installed with
  `pip install --target` was then scanned, and the script hung. Installers' `RECORD` files now count.
- Classes were first built through their library metaclass, as `cloudpickle` builds them. All that a
  metaclass does is already in the class's attributes, so only its compiled base runs now. Enums,
  `TypedDict` and pydantic models then need no builder of their own.
- A class's `__module__` may name a module that is not loaded (`numpy.rec`) or that calls itself
  something else (`_io`). Both were taken for the user's, and arrived broken.

## Not solved

The entries of a `functools.cache` do not travel. If a script relies on an entry that is stale,
because a global changed after it was made, a task computes the fresh value. Refusing whenever such
a global changes would also refuse correct scripts.

Each new class makes the tasks with inputs scan again, so the cost grows with the square of the
number of classes. A loop that defines 200 dataclasses and passes them with futures takes 8.9 s.

An object that passes through a result is a copy, so `is`, and `==` without an `__eq__`, can tell it
from the global that it was. A test that names the global directly is refused; others are not seen.
