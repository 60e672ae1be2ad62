# A model's state outside its own variables

Four scripts ended with status 0 and a wrong answer, since [residue](residue.md) was looked for in too few places. Only one cost below was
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
- `np.save` of a hidden array failed, since the kernel gives `EFAULT` and no signal. The hooks of `read`, `write`, `send` and their like
  now touch one byte first.
- A task got a copy of an array that lies in the model, and missed its own change to it. That now stops the job once, and the task then
  runs in the script.

Python's collector reads classes that share pages with an f2py module's variables, and Python code must not run inside it. So the C
handler calls Python only for an address inside a variable.

## Libraries that others run

A needed library was at first left out if it could start threads, or if an installed package needed it too. Workers now follow it like
any other. While any thread is alive its state counts as one that cannot travel. A trial still gets the parts that can, and that hung a copy of
OpenBLAS on two cores: it got another process's record of sleeping threads. Variables that hold a condition or a semaphore are now left out.
Compilers' runtimes stay out, wherever they lie: their units and generators are followed by other means.

| In the script | Rule | Rejected |
| --- | --- | --- |
| It changes such a library | That keeps calls in the script only if it happens between a use of the model and the next call. | To count every change would make an ensemble serial after one `np.dot`. |
| It runs the model, and a needed library's state cannot be sent | That library stays armed, and the job stops only if its code runs. | To stop at once would refuse each read of an f2py variable. |
| A package runs the library | It waits for each line's first call. If the state has no pointers, or calls depend on it, the script gets it or stops. | To wait always makes a loop with `np.dot` serial. The rest is a [limit](limits/state-read-without-a-trial.md). |
| One of its threads blocks signals | Calls run in the script. | A fault in that thread would end the process. |

## Memory that cannot be hidden

Only blocks that have pages to themselves can be hidden. A block that a library allocates as it loads shares them with the heap, and an
extension module's initial data with tables that Python reads at any time. So before a call, the script's objects are searched for an array,
a `ctypes` or cffi object or an integer that points there. If there is one, the call runs in the script. The search is made again only after
the script could have got a new address. With xarray loaded it took 1.06, 0.50 and 0.84 s on an overloaded machine. To make a view later is to wait. Keeping all such models' calls in the script would have made
every Cython model serial.

Wrong guess: an error that the tripwire had put off was raised inside its next listener, which dropped it. The script then printed a wrong
value in place of the refusal.
