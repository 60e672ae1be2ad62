# All that is public in a library

The inventory stopped at arrays of 64 numbers, and a task's change counted only if one plain value replaced another.

| Change | Cost, on a busy machine |
| --- | --- |
| Arrays of any size, type and layout; frames; public tables of any size and depth | With SciPy, pandas, xarray and pyplot: 8,434 holders become 13,764, and a comparison takes 240 and 272 µs, up from 160. With astropy, pint and scikit-learn too: 641 and 1,377 µs, against 836. The old code was timed once. |
| A task's first value or new entry counts if a routine stores its argument there, or works the value out from it without looking first | The job stops once, and those calls then wait. |
| A library that was called before `import tessel` is compared with two new processes | Two imports of it. Giving the library up instead would make most notebooks serial. |

I first counted far more, and six of thirteen everyday workloads would have stopped; `limits/private_state.md` names them.
The same survey found two that the old rule stopped: astropy's parser of units keeps its last text in a public attribute, and Pillow
counts under a mangled name. Both run now. NetworkX gives out serial numbers, and still stops a job once.

Looking at a frame can import a module, and each import starts a look, which recursed. astropy's `PhysicalType` has `__array__ = None`,
and pickling it as a frame cost 2 ms a call.
