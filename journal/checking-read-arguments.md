# Noticing that a task changed what it may only read

## Problem

A changed read argument must be an error, an innocent read must not, and a 512 MB array read by
thousands of tasks must not be copied or hashed for each.

## Options for a 512 MB array

Best of several runs, on a loaded 32-core machine.

| Check after each task | Time | Note |
| --- | --- | --- |
| Keep a copy | 64 ms for the copy alone | Twice the memory |
| Hash it (xxh3) | 27 ms | |
| Make it read-only | Not timed | Compiled routines refuse read-only buffers |
| Map it privately, and look for copied pages in `/proc/self/pagemap` | 0.5 ms | Chosen |
| The same, skipped if the process has had no page fault | 1.5 µs | A first write always faults |

Smaller values are encoded before and after. A difference is only a suspicion: the value is then
compared with an untouched copy, passing over caches (`cached_property`, a library's private
attributes, a sparse matrix that sorted its indices). That comparison also gives the path for the
error. A write of an equal value is therefore no error.

A decoded input is kept for the next task if it is unchanged and no reference count in it has risen.
The same counts say when an output may share an object with an argument, so that outputs are searched
only then. An output with one reader, in its own unit, is handed over with no check, since nothing
else could see a change.

## Result

The executor's own time a task, with every check on, in units of 2,000 calls. It is the best of 20
runs with the machine's load at 80 to 90, so an idle machine should be quicker.

| Task | µs |
| --- | --- |
| `square(i)` | 4 to 6 |
| With a small dict | 9 to 15 |
| A link of a read-write chain | 9 to 13 |
| Reading a 512 MB array | 15 to 23, or about 900 if the task causes page faults |
| With a dataclass | 24 |
