# Counting an array's references

The search of memory in `kept-addresses.md` missed Numba's typed lists, with status 0. It also cost a tenth of a second at each call of a loop
that gives a state to SciPy and then to a task.

Code that keeps an address safely must keep the array alive, and so holds a reference to it or to a view. At the write of an exposed array,
Tessel now accounts for every reference to the arrays over that memory. If one is left over, or is a compiled object's, the call waits.

The count was thought impossible, since running frames hide references. But their variables can be read, and a call of a task takes its
arguments off the caller's stack. What stays hidden, such as half of a tuple, can only add a wait. The count starts at the running frames and
stops when nothing is missing, so it seldom goes through the heap.

Counting at every such write was a wrong guess: `map(step, states)` and `partial(step, k=1)` hold references in C, and became serial. So a
library's call that leaves its arrays' counts as they were does not lead to a count.

| Option | Why it lost |
| --- | --- |
| Waiting at each write of an array that compiled code has had | A loop of `gaussian_filter(state)` and `step(state)` is serial. |
| Waiting when the script next enters that library | The same loop is serial, one line later. |
| The same, but for a list of libraries known to be safe | Every other library, such as a seawater package, would make it serial. |
| Waiting if the library's memory has changed | Not built: caches and the counts of static classes change in harmless calls. |
| Protecting pages | Small arrays share pages, a system call on one fails, and a fault cannot wait for a task. |

## What is left of the search

Code that keeps a bare address, and counts on the script to keep the array alive, is still found only by searching. The whole search is now
made once after each new library function. Later ones cover the script's objects, the variables of the packages that it uses, and the objects
of the small ones. So a bare address is missed if it is in disguise, out of the search's reach, or put into an object of a large package's
own by a function that did not do so at first. `limits/bare-addresses.md` says what became of that.

## Cost

Milliseconds for a call that writes an array which a library has just had, with SciPy, pandas, xarray and Matplotlib loaded. Each range is of
nine calls in one run. The machine was busy, and far busier in the second run.

| After | Before | Now | Now, the first call |
| --- | --- | --- | --- |
| `scipy.ndimage.gaussian_filter` | 114 to 148 | 19 to 43 | 904 |
| `scipy.stats.skew` | 144 to 211 | 17 to 28 | 288 |
| `pandas.Series.rolling` | 129 to 197 | 40 to 174 | 225 |
| `array.ctypes.data` | 473 to 621 | 95 to 162 | 141 |

## Waits that stay

A call that reads an object with a `__del__` still waits. Tessel could hold the object without counting that reference, and wait only as it
ends. But a task may have returned it, so its end would have to find and sync every future that holds a copy, and then revive it. Not built.
