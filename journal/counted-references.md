# Counting an array's references

The search of memory in `kept-addresses.md` missed Numba's typed lists, with status 0. It also cost a tenth of a second at each call of a loop
that gives a state to SciPy and then to a task.

Code that keeps an address safely must keep the array alive, and so holds a reference to it or to a view. At the write of an exposed array,
Tessel now accounts for every reference to the arrays over that memory. If one is left over, or is a compiled object's, the call waits.

The count was thought impossible, since running frames hide references. But their variables can be read, and a call of a task takes its
arguments off the caller's stack. What stays hidden, such as half of a tuple, can only add a wait. The count starts at the running frames and
stops when nothing is missing, so it seldom goes through the heap.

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
own by a function that did not do so at first. `bare_address_in_disguise.py` is the open bug.
