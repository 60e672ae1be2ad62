# Functions that were looked up before the import

Joining a running process redirects libc's symbols and each library's bound pointers. An address that `ctypes` or cffi had already taken still
led straight to libc, so a resume did not undo its changes.

| Option | Verdict |
| --- | --- |
| Overwrite the first instructions of libc's functions | Needs a disassembler for each processor, and catches libc's inner calls too. |
| Search all memory for the old addresses | Would change the script's integers, and read all of its arrays. |
| Have each such resume ask | NumPy alone imports `ctypes`. |
| **Find those objects through the collector, and give them the hooks' addresses** | Chosen. |

One search of a small script's objects took 14.0, 15.7 and 11.7 ms on a busy machine.

A second script, whose C library had called `dlsym` itself, still added its row twice. So the variables of each library that imports `dlsym` are redirected too.

An address can also be kept where it cannot be redirected. A resume then asks about changes that have no record. It does so after any of these signs:

- A function of `ctypes` or cffi was redirected: its address may have been copied in any form.
- A library of the user's imports `dlsym`. An installed one is not doubted so, since Python itself is one.
- A search of the used heaps and generated code, which only reads, finds an old address, plain or as the digits of an `int`.

The search's first form found `waitid` in every script: the hooks leave old addresses on the stacks of Tessel's own threads. Without stacks it finds none after NumPy,
pandas, xarray, netCDF4, SciPy, matplotlib, h5py, Numba, Arrow or DuckDB. On a busy machine it took 30 to 160 ms, and up to 620 ms at a load of 110. `tessel run` needs none.
