# State inside libraries

**Problem.** Eleven short scripts went wrong on 0.2.0. Their subjects included
`sklearn.set_config`, `scipy.special.seterr` in a task, a C model's
`init`, `srand`, Numba's seed, a raised stack limit, `atexit` in a task. Each known kind of state had a
tracker of its own, so each new library was a new fault.

Now every source is a *table* (`ambient/tables.py`) with one capture, apply and diff. Three questions
remain, and each had several answers.

## Which of a Python library's data is a setting?

Measured in one process with NumPy, SciPy, pandas, xarray, scikit-learn, Matplotlib, Numba, Zarr, h5py
and netCDF4 loaded: 2,438 modules, with 8,728 globals of plain data.

| Option | Result |
| --- | --- |
| All plain data in all modules | A snapshot takes 122 ms. A test of only each module's size takes 8.5 µs, on a call of 21 µs, and misses every change inside a dict. A session that set nothing (fit, plot, write netCDF, compile) changed 11 globals, all of them lazy starts, such as `PIL.Image._initialized`. |
| Replay the script's setter calls in workers | Not built. Nothing could undo them for the next task. |
| **What a setter's code can reach**, watched from when the user's code comes to that setter | A script that calls none pays nothing. scikit-learn's is two globals. |

The first option is worse than slow. A flag that says "plugins are loaded", copied to a process that
has not loaded them, breaks a correct script. I expected the setter rule to avoid that by itself. Run
over every public function of those libraries, it first chose 72, and among their globals were
`PIL.Image._initialized`, `mimetypes.inited` and Numba's `_is_initialized`. Leaving out such names,
constants, and procedures without parameters brought it to 41, with no flag.

I also meant to follow every `get_x`/`set_x` pair. `matplotlib.dates.get_epoch` makes the next
`set_epoch` raise, and `multiprocessing.get_start_method` does the like. So only compiled getters are
called, where there is no data to read.

The tables known by name stay, because their keys are in the fingerprints of stored calls.

## What happens to state inside compiled code?

A library's `.data` and `.bss` are compared with how they were after loading. `mincore` skips pages
that were never touched. An extension module also changes reference counts and caches there, so for
those the symbol table says which variables count. The generators of libc and libgfortran are read
through their own functions, since the rest of those libraries changes all the time.

A comparison shows that the script changed the library. It cannot show that a task reads the change.

| Option | Why not |
| --- | --- |
| Refuse | A script that runs the model once for reference, and whose tasks each set it up again, is correct. |
| Copy the bytes | They hold pointers, unit numbers and netCDF ids. |
| Replay the script's calls in each worker | A spin-up would run, and write its files, once for each worker. It does nothing for `rand`. |
| Trap reads with `mprotect` | A small library has all its variables on one page, with its table of imports. |
| **Run such calls in the script** | Right in both cases. It is serial, so a note names the line and the fix. |

Numba's generators are different: all seeding goes through one symbol that compiled code links to. A
callback there tells seedings from draws exactly, so they get the rule of `numpy.random`.

## Which calls must wait?

Libraries read their settings unseen. So the script's next line is right only if the call that changes
one has waited, and that must be known before the call. This is the one place where the source is
still read (`script/ambient/foresight.py`). A wrong guess there costs a wait, or else gives an error
from the diff that follows each task. Waiting for every task's first call would need no guess, and
would double the time of an ensemble that fits in one wave.

A task that calls nothing but setters is a simpler case. It takes no time, so it runs in the script,
which is right even for what no table can read, such as logging's handlers. Of 28 further scripts,
17 went wrong at first, and this rule alone mended 5. Six still do: `fesetround`, `os.nice`, an
ignored signal, `mimetypes.add_type`, `np.random.set_bit_generator` and a distribution's
`random_state`, each set by the script. Later, the rounding mode and `mimetypes` got tables, and a draw
from either generator became an error.

Where uses *can* be seen, nothing waits. Variables, the directory and the global generators tell
`set` and `saw` to one reducer (`script/ambient/uses.py`).

## What it cost

The aim was less code than the special cases, and that failed: 1,663 lines became 3,239. Of those, 890
are sources that did not exist, and 369 tell which calls must wait, where 73 did. One interface
replaced three lists of settings and two reducers, but it could not replace the code that reads each
kind of state.

| On a loaded machine, in turn | 0.2.0 | Now |
| --- | --- | --- |
| A call of one integer, CPU time of the script's thread | 5.4 to 5.6 µs | 5.5 µs |
| A call that names a compiled library with 200 MB of variables | 52 to 58 µs | 111 µs |

One slip reached every stored job. A new import brought in `threadpoolctl`, which sets
`KMP_DUPLICATE_LIB_OK` as it loads, and variables are in each call's fingerprint. The test that resumes
jobs of earlier releases caught it.

## Pairs that nothing tells apart

In each, the two scripts have the same text, and the same bytes change in the same places. Only the
compiled code or program differs, in whether it reads them.

| The script | Right if | Wrong if |
| --- | --- | --- |
| `[run(m) for m in members]`, where the task returns `model.run(m)` | `int run(int m) { heat = m; return heat; }` | `int run(int m) { heat += m; return heat; }` |
| One task sets `CASE` and starts a program. A later one starts `./post`. | `post` ignores `CASE` | `post` reads it |
| `[run(m) ...]`, where the task calls `library.fit(m)`, which sets a NumPy print option and leaves it | Nothing prints an array later | A library's code does |

`--check` finds all three, by [trying the call](the-last-net.md) without the state. The last two give
the same result in every run, because a worker undoes the change. For the first:

| Option | Verdict |
| --- | --- |
| Leave the state | The result depends on which tasks a worker ran before. |
| A new worker after each such task | Always safe, and takes 27 ms. Nearly every Fortran routine changes its variables, and 0.3 ms is enough for most. |
| Put the bytes back, and leave the state where that is unsafe | What we had first. A model that allocates or opens a file still gave results that depended on scheduling. |
| Put back pointers too, and abandon up to 128 MB of what they led to | Built. An allocating model took 1.24 ms a task, against 14 with a new worker (two slots). But a model that may start only once in a process, as one that takes a device or a licence, started again, and a correct script gave wrong answers. |
| **Put the bytes back where that is safe, and else take a new worker** | 0.08 ms a task for a small model, 6.6 ms for 1 MB of changed data, and never much more than a new worker. |

A worker is *spent* if a changed word is an address, if the model's heap has changed, if the task left more
files open, as `MPI_Init` does, if the model has threads or is an installed library, if filling a `functools.cache`
changed the model, or if putting back takes over 20 ms and a tenth of the task's time. It ends its unit there, and the
node ends it. The master already knew units that stop short.

| `bench/compiled_state.py`, two slots on a loaded machine, ms a task | 0.2.0 | Now |
| --- | --- | --- |
| A variable | 0.13 | 0.33 |
| A model that allocates | 0.25 | 14.2 |
| One that writes to its heap, in tasks of 50 ms | 26.3 | 39.3 |
| The same in tasks of 500 ms | 252.0 | 265.4 |

So correct scripts pay too: 27 ms a task, and whatever else a worker did only once, such as compiling a Numba function
or filling a cache. Keeping a model that a cache has set up was considered. It fails where one task calls the cached
function and another does not, and does nothing for a model that then writes to its heap. And a lone chain that relied on
hidden state was often right by luck, and now never is.

## State that is in no variable

Four kinds left `.data` and `.bss` as they were, so the script, workers and `--check` all missed them.

| State | How it is read |
| --- | --- |
| Memory that was allocated as the library loaded, such as a global `std::vector` | Each word of the data that has a live `malloc` header before it leads to a block, which is compared too (`ambient/heap.py`). |
| A Fortran unit with a fixed number | `fnum` and `ftell` on units 1 to 99. In a worker, any new descriptor. |
| Thread-local variables, as from `threadprivate` | `dlinfo` gives the calling thread's. A change spends the worker. |
| `rand` and `drand48` | Already read in the script. Now workers and trials reset them too. |

I first followed every pointer in every block. An 80 kB block that nothing had set yet was full of stale pointers, and led
to 3,000 lookups in Python's own heap. Now only small blocks and tables of pointers lead further. The same garbage passed a
loose test for "is a Python object", which hid the block itself in some runs. The test now needs a reference count too.

Not read: thread-local variables of other threads or of extension modules, and blocks that only a large block of mixed contents leads to.
