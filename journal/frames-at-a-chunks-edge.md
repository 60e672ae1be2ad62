# Frames at a chunk's edge

A task's first use of xarray's `interp` and `to_netcdf` took 1.33 to 1.48 s of CPU in a worker, and 0.61 to 0.84 line by line. It had 51,300 page faults, against 15,700.

I blamed pages that the worker copies from its template, as Tessel's hooks walk the heap. A profile with page faults for its clock gave those walks only 4,200.
Most lay in tiny functions of SciPy's parser of docstrings, and `strace` showed 26,503 unmappings of 16 kB.

Python 3.11 keeps frames in chunks of that size. It maps one for the frame that does not fit, and unmaps it as that frame returns. A loop at just that depth does both for each call.
Any Python program can meet this. But a task runs at another depth than it does line by line, so a script that its author has found fast could be slow in a worker, by chance.

| | Without | With the chunks kept |
| --- | --- | --- |
| An empty call at the worst of 300 depths, in µs; the median is 0.06 to 0.11 | 8.9 | 0.16 |
| Page faults in that first use of xarray | 51,300 | 24,800 |
| Its CPU time, over that of a plain run just after it; three runs on a busy machine | 2.4, 2.1, 1.6 | 1.2, 1.4, 1.4 |

| Option | Verdict |
| --- | --- |
| Start each task at the top of a chunk | No. It only moves the edge. |
| Give the main thread one large chunk | No. It writes to the interpreter's private fields, and leaves other threads out. |
| **Wrap the allocator of arenas, and keep up to eight freed chunks** | Chosen. It is a public interface, and costs 128 kB at most. |

The script, its scouts and workers have it (`cpython/_chunks.c`). Masters and nodes do not: a short run's have a few dozen such unmappings.
