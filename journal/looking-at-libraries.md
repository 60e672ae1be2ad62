# Looking at libraries' containers at each call

## The problem

A script may change an installed library between two calls, by any means, and the next task must see that. So each call looks at every
container that the libraries' modules lead to (`ambient/installed/inventory.py`), and a worker looks twice for each task. On `a72bc777` the
look hashed them. It went unseen that this grows with the imports, since no benchmark had a user's imports.

With xarray, pandas, SciPy, netCDF4 and pyplot (the case `stack` of `bench/calls`) there are 17,400 containers: 8,800 lists, 7,000 dicts,
1,200 cells, 290 sets and 124 arrays. They begin on only 2,420 pages, in 102 of Python's arenas. A look took 418 µs in a tight loop, and
1,200 µs among a call's other work, which evicts it from the caches. That allowed 700 calls a second.

The rule for any cure: it must find all that the hash found, on every supported Python, whatever the loop does.

## Options

Times are of one look in a tight loop, on Python 3.11 and a busy machine, unless they say otherwise.

| Option | µs | Verdict |
| --- | --- | --- |
| Hash everything | 418 | The start |
| A *lull*: trace the instructions between two calls, and skip the look if all are on a list of harmless ones | `stack`'s call fell from 484 to 111 | **Built, and deleted.** It ran only on 3.11, trusted compiled destructors and hashes, and was off in any loop with NumPy arithmetic, a thread or a profiler. Compiled code can change a list with no trace, so no list of instructions is as sound as the look |
| Only the libraries that tasks can run | pandas, xarray and `scipy.ndimage` alone have 7,000 of the 51,000 words | Not built. No reading of the code says what a task can run: xarray loads Matplotlib as it goes. A worker can tell afterwards, but by then the script no longer knows what the library held at the call |
| One look for a batch of calls | Nothing | Not built. `with xr.set_options(...): f()` changes a container and puts it back inside one batch. A version shows that for a dict, but nothing does for a list, and nothing says which calls came between |
| Dict watchers and versions alone | | They cover 7,000 of the 17,400. Lists, sets, cells and arrays have neither. Both are used, as parts of the next row |
| **Probes**: compare the words of memory that the hash depends on | 49 to 83 | **Chosen**, for every kernel |
| Ask the kernel for written pages at each look | 130 to 280 | Slower than probes. Each range costs about 3 µs, and a walk that tells tracked from untracked memory 15 ns a page |
| **Ask it only after a page fault**, and probe what lies on written pages | 8 to 15 | **Chosen**, on Linux 6.7 and later |
| `mprotect`, or `userfaultfd` with a handler | | Not built. They would work on older kernels, but a system call that writes to such a page then fails with `EFAULT`, and small `bytes` share pages with lists |

## Probes

`_contents.h` names the words: a dict's version, a list's size, pointer and items, a set's full slots, an array's header and cells. An object is
hashed only once one of its words has changed, so a needless change costs time and no more. The test has no branch that depends on the
objects, and the probes are sorted by address, so the processor has many loads under way.

The first version had probes for dicts, lists, sets and cells only, and took `stack`'s call from 1,140 µs to 635. The rest of the gain came from
probes for arrays and slots, from `memcmp` for long runs, from sorting, and from moving two arrays of 1 and 100 kB out of Python.
These were not timed apart.

Python 3.14 has no dict versions. One watcher used to count the changes of all dicts together, so any change had 7,000 hashed again. It now counts
in 8,192 counters, by address. From 3.13 on, an instance's attributes may be stored without going through its dict, so their slots are probed.

## Frozen pages

Once looks have cost about as much as it will (25 ms), `freezing.py` write-protects the arenas that hold containers. The first write to such a page
is a page fault, so a look begins with `getrusage`, and asks the kernel only if the count has moved. A container on a written page is probed again.

- **Half of the pages were written at once.** Imports leave free blocks among the containers, and Python hands those out first. Using them up
  before freezing took the words that a loop must probe from 25,000 to 10,000. Those that remain are mostly arrays' cells and large sets' tables,
  which lie outside the arenas. Later, the pages of those tables were protected too, in the C heap as well. That left 5,500 words, and a look of 5 µs.
- **Any fault costs a scan of about 130 µs.** A loop of calls meets one in 30 calls, as its memory grows. A loop that makes large arrays
  meets one in each turn, so it runs out of credit and goes back to probes.
- **A full collection writes to every container**, at about 15 ms of faults on top of its own 150. The pages are then frozen again, less and less eagerly.
- **A page has one note**, and `values/pages.py` protects arrays' pages too. Both now go through `values/tracker.py`, which tells each of the other's requests first.
- **A fork is not tracked**, so the child thaws everything.
- Workers only use probes. A task that uses these libraries meets faults anyway.

One gap is known, and `values/pages.py` has it too. The kernel unprotects a page just before it counts the fault. If a thread without the GIL is
the first to write to a frozen page, and is preempted in that instant, a change to a container on the same page shows only at the first look after
that thread has gone on. It has not been seen.

## Wrong guesses

- That the kernel's scan would be the fast way. It is slower than reading 51,000 words, and gains only by not being asked.
- That a library's changed counter was missed by the look. The look saw it, and it was then taken for a statistic.

## Tests

`tests/ambient/test_marks.py` makes seeded changes to every kind of container, with and without freezing, and demands each at the next look.
It also has a second thread, a fork, and the other user of the tracker.
