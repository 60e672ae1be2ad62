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

## What an import does besides define things

A module that sets a pandas option or opens a log changes state that no scan of the user's code finds.

| Option | Verdict |
| --- | --- |
| Import the modules on workers after all | Runs lines twice, and misses all that the script sets later. |
| Record calls whose names look like setters, and replay them | A guess by name repeats side effects, cannot undo a `with` block, and never sees a call above the import of Tessel. |
| Compare a library's globals before and after such a call | The same blind spot, and its caches would enter fingerprints. |
| **Read known tables, and send what differs from the defaults** | Chosen. It does not matter who changed them or when, and an unchanged library adds nothing to a fingerprint. The list is finite. |

None of the others was built. Log handlers cannot travel, since each worker would open the file for
itself. So records go the other way, among what the task prints, and the script's own records wait in
the same queue. Closing a handler has to wait there too, or a log for each member would make a run
serial. At first the thread that replays records also closed handlers, and `basicConfig(force=True)`
in a loop hung: it holds logging's lock while it opens a file, which waited for that thread.

## Caches

`@lru_cache def get_settings()`, changed by the script, is a common way to keep a global, and tasks
silently got the defaults. Entries are now a place like any other. An empty cache has no place, and
only the size of its dict is guarded, so a cache that only tasks fill costs a call nothing. Only the
first 256 entries travel, or a script that adds one for each call would take quadratic time.

What tasks fill is reported, so that "loading" is printed once and not once for each worker. Two fills
that disagree are an error only if a global that the function reads differs too: a cached temporary
folder or `np.empty` buffer differs between workers in a correct script.

## Classes that a loop makes

A task with inputs reached every class that any version could hold, so each new class made it scan
and send all the older ones again. A loop that defines a dataclass for each member, with five calls
for each, took 1.5 s of the script's CPU for 50 members and 3.8 s for 100.

| Option | Verdict |
| --- | --- |
| Drop a class from a task's roots after eight more have come | Used at first. It did nothing for tasks with inputs |
| Scan, send and load only what is new | Not built. Every call would still guard every class, and workers would need to extend a loaded program |
| **Track the classes that each version may hold** (`values/holdings.py`) | Chosen: 1.1, 2.2, 4.1 and 8.3 s for 50, 100, 200 and 400 members |

Tracking starts only after one task has been widened 16 times, since a tracked call is encoded twice.
Each set of classes gets a program of its own. With one shared program, a call's outputs would be
taken to hold the classes of earlier calls too, and the sets would grow along a pipeline. A version
holds all that its task reached, and not only the classes in its arguments: a method may make an
instance of a class whose global name the loop has since given to another.

## Not solved

A cache whose keys are objects that compare by identity, as a method's `self`, starts empty in a task.
Sending those would tie each call to every other member of an ensemble.

Classes that a loop makes still cost the square of their number if one version gathers them all, or
if each is given to `put`.

An object that passes through a result is a copy, so `is`, and `==` without an `__eq__`, can tell it
from the global that it was. A test that names the global directly is refused; others are not seen.
