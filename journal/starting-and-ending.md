# Starting and ending

A one-task script took 1.5 s, and a study's run about 3.5 s more than its tasks. I took that for most of the gap to a process pool, for studies of 25 s. [It was not](trials-off-the-critical-path.md#what-the-rest-of-the-gap-is).

I expected the script to be waiting for its master, head and nodes. A trace of all processes showed that it is not: they start beside its imports, and are
ready first. The script's own CPU time is the whole path, and about 30% of that was the garbage collector.

Seconds on six cores of an idle machine, with an embedded cluster: the median and range of six runs, old and new in turn.

| Script | 2dca680b | 13b6b75f |
| --- | --- | --- |
| One task, by `tessel run` | 1.21 (1.03 to 1.36) | 0.74 (0.70 to 0.80) |
| By `python` | 1.27 (1.01 to 1.41) | 0.80 (0.75 to 1.10) |
| Heavy, by `tessel run` | 4.6 (4.3 to 5.0) | 3.2 (3.0 to 3.4) |

## What each change gains

Seconds, from traces and profiles on a busy machine, so they are rough. *Heavy* imports xarray, SciPy, pandas, Matplotlib and netCDF4.

| Change | One task | Heavy |
| --- | --- | --- |
| At the exit, no collection if nothing could show it (`last_collections.py`) | 0.2 | 0.7 |
| And Tessel's own collection there only if a global is a file | 0.04 | 0.15 |
| The master waited 0.2 s for nodes to hang up, which had done so already: the heads tell them of the end first | 0.2 | 0.2 |
| A node saw SIGTERM only at its next tick | 0.05 | 0.05 |
| No full collection until the first call (`_collector.c`) | 0.05 | 0.5 |
| The search for arrays that are older than the census sifts the heap in C | 0.05 | 0.5 |
| The master reads the packages' lists of files, while it waits for the script | 0.04 | 0.04 |
| The interpreter starts again for its hash seed before any import, and not after the options are parsed | 0.03 | 0.03 |

A new worker also resolved the path of each of its template's modules, and listed Tessel's classes. That was 35 ms of each leg of an f2py model, whose legs each use up a worker.

## The collector

| Option | Verdict |
| --- | --- |
| `gc.freeze()` once Tessel is loaded | No. The searches for views and pointers would miss whatever only a frozen object holds, such as an array in a module of the standard library. |
| `gc.disable()`, or a higher threshold, around each import | No. The script and its libraries can see and set those. And a pass would still come between any two import statements. |
| **Raise the size that Python remembers of the oldest generation** | Chosen. Nothing shows it, and a pass still comes after half a million objects. |
| `os._exit` at the end | No. Fortran's and HDF5's exit handlers write files. |
| Always freeze the heap at the end | No. A netCDF dataset is a cycle, and one that was never closed loses its records. The tests have that, and three other cases that fail without the guard. |
| **Freeze it if no object has a finalizer or a compiled `close`, and no file is open for writing** | Chosen. One walk takes the place of five. scikit-learn and Numba leave objects with finalizers, which are known by name to do nothing. A netCDF dataset that is open for reading still keeps the slow exit. |

## Left

- The script loads 550 of Tessel's modules, and a one-task script runs no function in 189 of them. Each takes about 0.35 ms, and they are spread over every package.
- Listing what heavy imports have made takes 0.3 s, in no one place.
- Under `python script.py`, imports above `import tessel` are made twice, since the interpreter starts again, and the templates begin only then.
- The census could search once and not twice. But another thread's `.flat` would then be listed before its end is watched.
- I tried a faster pattern for the lists of files. It was slower: 33 ms for 20.
