# Pointers into written objects

A trap swaps an object's type, so whatever points straight into the object reads old contents, with status 0. Such pointers were looked
for only if the script's text had `.flat`, `memoryview`, `vars(` or an assignment of `.ctypes`, or at a line's first calls. An installed
library's were not looked for at all. Now each is observed, whenever an object is trapped, and a call that has one waits.

| Pointer | How it is found |
| --- | --- |
| Bound method, memory view, `SimpleNamespace`, module | The watch on the collector's youngest generation, now at every call and for every view of the memory. |
| `.flat`, `nditer`, `broadcast`, a record | Each is listed from its birth to its end. |
| Any other object, into its `__dict__` | The `__dict__` attribute itself notes its owner. |
| A raw address | An array is *exposed* if its address or buffer is taken, or a library is given it, or makes it and holds on to it. Only then is there a search. |

## What lost

| Option | Why |
| --- | --- |
| Protecting an array's pages | Small arrays share pages, and a system call on such a page fails instead of faulting. Not built. |
| Waiting for every exposed array | `plt.plot(state)` or `xr.DataArray(state)` would make an ensemble serial. |
| Counting the references that no object accounts for | Running frames hide theirs, so the count is off by an unknown 1 to 3. Not built. |
| Searching for every array | 55 ms with NumPy alone, and 135 to 180 ms with SciPy, pandas, xarray and Matplotlib. |

The first search was a wrong guess. It included NumPy's variables, whose cache of freed blocks leads to old words, and it compared ids with
Tessel's own integers. It made all of 81 harmless writes wait, and took 400 ms, of which 200 were for integers. Without those two, and
with integers only after an address was given as one, none of 54 waited.

## Cost

Microseconds of the script's thread, in turn with 0.3.2, on a busy machine. The new column includes all other changes since then.

| | 0.3.2 | Now |
| --- | --- | --- |
| First write to an array | 139, 98, 125 | 159, 125, 167 |
| First write to a dict | 94, 68, 90 | 147, 124, 158 |
| First write after `array.ctypes` | 297, 294, 402 | 59,000, 66,000, 55,000 |
| `np.zeros(3)` | 0.17, 0.14, 0.27 | 0.50, 0.28, 0.52 |
| `item.__dict__` | 0.09, 0.05, 0.09 | 0.22, 0.13, 0.21 |

One search answers for all exposed arrays. A loop that gives an array to a library just before each call that writes it pays at each call.

## Not found

An address that is kept in disguise, more than four blocks deep, in a block of over 64 kB, or outside `malloc`'s main heap.
`counted-references.md` has the rule that finds these if their keeper has a reference.

## Threads, `runpy` and finalizers

- A built-in container, or an array in an object, now stays trapped while a sync decodes its contents. It then gets them in steps that run no Python code.
  Waiting at the call whenever the script has threads lost, since a progress bar has one. A waiting subclass lost, since the decoder goes by classes.
- Code under `runpy`, or under `exec` with its own globals, gets the gate's hooks. The sync of all modules' globals before `runpy` is deleted.
- Tessel keeps a read argument until its task has said what it made of it. If the object has a `__del__` or a weak reference, the call now waits, and
  `tessel.map` waits at its end. A weak hold lost, since the lists and dicts around such an object allow none.
