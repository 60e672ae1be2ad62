# One observer for tasks and for the script

**The problem.** A resume has to undo what the script, its libraries and its programs did to files. Release 0.3.2 saw that through four
things: audit events, a second set of hooks for compiled libraries, a list of shell commands, and a pattern for SQL. None saw into a program.

| Observer | Cases undone, of 28 | mkdir + write + rename (plain: 67 µs) | Breaks |
| --- | --- | --- | --- |
| A library, and a tracer for static programs | 27 | 114 µs | Misses a dynamic program's own system calls |
| seccomp and ptrace for every process | 28 | 266 µs | Setuid programs, `strace` and debuggers |
| seccomp notification | Not built | | Needs Linux 5.5 |

Those figures are a prototype's. The first was chosen, and built into the workers' library. Its hooks already ended in one function that
calls the kernel, so the observer sits there, and goes by the tracer's table of calls. The view redirects a path, and the observer notes
what reaches the kernel. The two do not share a lookup: the view walks a file system that does not exist, from a table that it can trust
for one call, while the observer asks the kernel.

## Decisions

| Question | Chosen | Instead of |
| --- | --- | --- |
| Joining a running Python | Point libc's symbols, and all bound pointers, at the hooks | Starting again with `LD_PRELOAD`, which a notebook cannot. Patching each library as it loads, which missed `ctypes`. |
| Order | One lock from the look at a name to the end of its call | The prototype's lock on the record alone. Two processes that create one file each took it for the other's. |
| When a size is kept | At the first write | At `open`. Fortran and HDF5 open their inputs to write, and those would count as changed. |
| A large file that is emptied | It is linked into the store, and an empty one takes its name | A copy, which is still made if the file is open elsewhere or has attributes. |
| Reading a block to keep it | A child with descriptors of its own | Opening the file again. Closing that drops SQLite's locks. |
| A growing log | Filled with zeros, then mapped | A sparse mapping, where a full disk is SIGBUS. |
| What cannot be kept | The head says so, durably, and the call goes on | Failing the call. A script could then not delete files to make room. |
| Staying alive across `exec` | A locked descriptor, which the program closes | Only the mapping. `sh -c 'model &'` ends just as its child has none. |
| A library's own threads | They ask a thread of Tessel's, and wait 2 s for it to get the interpreter | Taking the lock themselves, which hangs if the script's thread keeps it. Ignoring them, which gave DuckDB and Polars stale files. |

A thread that was not served goes on. The script then gets an error if the path was pending.

## What it costs

Linux 7.3 and ext4, on a very busy machine. Plain and observed runs took turns. These are the best, middle and worst of five, in µs.

| Operation | Plain | Observed | With a mark before each |
| --- | --- | --- | --- |
| mkdir + write + rename | 90, 116, 287 | 152, 178, 441 | 143, 230, 473 |
| Open, append a row, close | 12, 13, 17 | 20, 21, 26 | 46, 49, 52 |
| Append to an open file | 0.8, 1.0, 1.1 | 4.2, 4.5, 5.5 | 4.3, 4.8, 5.2 |
| Open to read, close | 2.1, 2.5, 2.7 | 12, 15, 19 | 11, 13, 15 |
| `stat` | 1.6, 1.7, 2.2 | 1.8, 2.1, 3.1 | 1.8, 2.2, 2.6 |
| Remove an old file | 14, 14, 18 | 2,760, 4,208, 5,444 | 2,037, 3,199, 4,709 |
| Overwrite a small old file | 40, 45, 62 | 8,759, 11,183, 13,399 | 12,124, 13,642, 17,508 |
| Run `/bin/true` | 2,216, 2,990, 3,645 | 2,980, 3,697, 4,228 | 2,396, 3,512, 5,294 |

The first row is too noisy for a ratio, so it was also timed in turns within one process, 6,000 times each. Three such runs gave medians of
1.61, 1.54 and 1.53 times the plain time, and 1.75, 1.66 and 1.68 with absolute paths. Marks changed nothing. On tmpfs, where the three take
31 µs, it is 2.5 to 2.75 times. The first change of an old file is three syncs: an earlier, quieter hour gave 0.6 ms and 1.9 ms for those two rows.
Joining takes 5 to 11 ms.

Changing two 1 MiB records of a 2 GiB netCDF-4 file kept 2,293,760 bytes, which is the 35 blocks that HDF5 wrote to. It took 19, 30 and 22 ms, against 8, 4 and 4.

## Wrong guesses

- `dlsym(RTLD_DEFAULT)` was to show which names a user's preloaded library had taken. Linked with `-Bsymbolic`, it finds our own.
- Preloading was thought to cover a program. `ctypes.CDLL("libc.so.6")` searches libc alone, in tasks too, so the symbols are redirected there as well.
- Every connection was noted, and `mpirun` made a resume ask: it tries ten X displays. A refused one is now taken back.
- `shm_open` makes a file past the hooks, so its removal looked like a stranger's.
- A call was taken for a compiled library's by its return address. With a user's preloaded library in between, that held for Python's own too.
  The stack is now read in that case.
- A script that a task runs got no log, since the view is a transaction already. Its watcher took it for dead.

## Not covered

- A dynamic program's own system calls (`inline_system_call_repeats`). Tracing all Rust programs would mend most, but their children would lose
  setuid, as those of static and Go programs do now.
- A mapping that becomes writable by `mprotect`, or grows over old bytes by `mremap`, and `FICLONE` onto a file that was not emptied.
- A stranger's change to a file that the job has open, or has ever mapped or written by a C stream.
- A traced program's writes are not seen one by one, so an old file that it opens to update is copied whole.

Joining and the records were also checked with glibc 2.28, on x86-64 and on aarch64 under QEMU's user mode. That has no `ptrace`, so the tracer
has only been compiled for aarch64. NFS and Lustre were not tried.
