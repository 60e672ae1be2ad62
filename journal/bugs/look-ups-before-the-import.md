# Functions that were looked up before the import

Joining a running process redirects libc's symbols and each library's bound pointers. An address that `ctypes` or cffi had already taken still
led straight to libc, so a resume did not undo its changes.

| Option | Verdict |
| --- | --- |
| Overwrite the first instructions of libc's functions | Needs a disassembler for each processor, and catches libc's inner calls too. |
| Search all memory for the old addresses | Would change the script's integers, and read all of its arrays. |
| Have each such resume ask | NumPy alone imports `ctypes`. |
| **Find those objects through the collector, and give them the hooks' addresses** | Chosen. |
