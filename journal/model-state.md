# A model's state outside its own variables

Four scripts ended with status 0 and a wrong answer, since [residue](residue.md) was looked for in too few places. No cost below was
measured.

| State | Rule | Rejected |
| --- | --- | --- |
| Fortran units above 99, or from `newunit` | The model's imports of `open`, `read` and `write` lead to hooks that note the number. | Asking for more numbers takes 0.3 us each, at every call. |
| Other threads' variables | `get_robust_list` gives an address in each thread's record, and the calling thread shows where that leads to its variables. OpenMP's threads are named by rank, so their state travels. Any other thread's cannot. | A signal to each thread would interrupt its system calls. |
| A library that the model needs, from another folder | It is followed with the model, and catches up when the script runs the model. | Its owner or the version in its name would be a guess that decides the answer. |
| The script's arrays and `in_dll` objects | While the script may be behind, the variables' pages are unreadable, and the fault waits. | To wait after each call while such an array exists would make `field = model.field` serialize an ensemble. |

## What went wrong on the way

- A model that starts a thread in its first call hung in its trial: the flag that says so had travelled, and the thread had not. A
  thread left running now counts as an open file does.
- `np.save` of a hidden array failed, since the kernel gives `EFAULT` and no signal. The hooks of `write`, `pwrite` and `fwrite` now read
  one byte first. Other system calls still fail that way.
- A task got a copy of an array that lies in the model, and missed its own change to it. That now stops the job once, and the task then
  runs in the script.

Python's collector reads classes that share pages with an f2py module's variables, and Python code must not run inside it. So the C
handler calls Python only for an address inside a variable.

## What stays open

A needed library is not followed if it can start threads, or if an installed package needs it too. Its code then runs at any time, and
an image of its locks could hang the process that took it. With copies of FFTW, netCDF and OpenBLAS in another folder, 12 calls were right
and stayed parallel. FFTW's took two more runs, and the others none.

Only blocks that have pages to themselves can be hidden: those that tasks' state brought, up to 4,096, and those that the script assigned
through f2py. A block that a library allocates as it loads shares its pages with the rest of the heap.
