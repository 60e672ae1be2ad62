# Finding the views of a written array

When a task writes an array, every view of its memory goes out of date, and must be trapped. Neither
the collector nor the array knows those views. Times are the best of 25 runs on CPython 3.11 with
NumPy and pandas loaded, on a busy machine where an empty Python call took 0.037 µs.

| Option | Cost | Verdict |
| --- | --- | --- |
| Search the heap at each first write | 51 ms | Exact, but 1,000 members would spend a minute, and it grows with the heap. |
| Search once for each call site, and trust reference counts after | Not built | A second name and a view raise the count alike, so it can be silently wrong. |
| Python callbacks in `tp_alloc` and `tp_dealloc` | Not built | Arrays die while exceptions are pending, and Ctrl-C can land in a callback. `ctypes` can pass on neither. |
| Weak references to each new array | Not built | NumPy clears the weak list after allocation, and `resize` refuses such arrays. |
| One search, then `ctypes` hooks with no Python code in them | 0.34 µs an array (`a[1:]` 0.11 to 0.45, `a + a` 0.48 to 0.81); 2.3 µs a look-up | Used at first. It crashed at the recursion limit. |
| **One search, then hooks in C** | Within the noise (`a[1:]` takes 0.08 µs with the hooks) | Chosen, though installing needs a compiler. |

The hooks (`script/_births.c`) keep a set of the addresses of living arrays. They go in at the first
written array, so other scripts and all workers pay nothing. They cannot use a Python `set`, since
comparing two integers counts against the recursion limit.

What went wrong:

- The first search looked for arrays by their type, and ran after the written array had been trapped.
  That array was never filed, so after a sync a later write to its owner missed it. Random programs
  found this in 4 of 144 seeds.
- The first allocation hook was a chain of built-in iterators behind a `ctypes` callback. On 3.11 it
  counted against the recursion limit, and when it failed there, `ctypes` returned an undefined
  address. A script that catches `RecursionError` and makes an array crashed every time. Those hooks
  also kept dead arrays' memory for a thread to free, and had to pause while compiled modules loaded.

Views are filed by the owner of their memory, and all of them are trapped, overlapping or not. Each
write is a region of that memory. A worker assembles a partly overlapping view from the regions under
it, so `update(grid[i])` followed by `total(grid)` never waits in the script.
