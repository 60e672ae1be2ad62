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
The heap is not searched: if such a library is the user's, a resume asks about changes that have no record. An installed one is not doubted so, since Python itself is one.
