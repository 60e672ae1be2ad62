# A task sees its files at the script's own paths

This replaces [private paths](files-private-paths.md).

**Problem.** Many tasks hold different versions of one path at once, so each version lies in a private
tree. In 0.2.0 a task got the private text. Three modules (609 lines) rewrote its code and searched its
outputs to hide that. They could not reach libraries or programs: a model that keeps a name in 64
characters, opens `fort.10`, or reads `../common` got a wrong answer, often with exit status 0. Nothing
saw what a task did to undeclared files.

## Options

Spikes ran 53 uses of real tools (compilers, CDO, NCO, HDF5, SQLite, Open MPI, `make`, `tar`), on Linux
7.3 and glibc 2.36.

| Way | Right / error / silent | µs a task (plain: 67) | Why not |
| --- | --- | --- | --- |
| Preloaded library, spike | 44 / 7 / 2 | 113-124 | Refused static and Go programs, and `nftw` |
| Mount namespace, a link for each neighbour | 36 / 9 / 8 | 390 to 31,000 | `find` and `realpath` see the links |
| The same, links made on a miss | 37 / 9 / 7 | 118-173 | The same |
| The same, a bind for each neighbour | 48 / 4 / 1 | 2,600 to 244,000 | Slow. Hardened sites turn user namespaces off |
| overlayfs | Not run | 1,000-2,200 | Needs Linux 5.11 |
| seccomp notification | Not run | 10 an open | Under a timer signal, 197 of 100,000 looks were wrong |
| ptrace for everything | Not run | 69 an open | Takes the debugger's place |

**Chosen:** a preloaded library that makes an overlay, and ptrace only for programs that cannot load it.
Of 54 tool runs, 49 match the line-by-line run. The others:

| Run | Outcome |
| --- | --- |
| A task writes to its `ReadFile`; a task leaves out a `WriteFile` that an earlier one may have made | Refused, as before |
| `ls -U` | Another order: the task's new names come last |
| A task signals a process of the script's through an undeclared file, and waits | Differs, since the write is private. It needs `tessel.untracked` |
| A closure uses `ctypes.util`, imported by its enclosing function | An error, as in 0.2.0. Not about files |

With the script's folder hidden from the nodes, 49 match again. That run lacked Open MPI's permission to
run as root, and its listing happened to agree.

## How it works

`preload/paths.c` walks a path as the kernel would. At each name it asks a table in shared memory, then
the private tree, then the disk.

- **One flag does three jobs.** A declared path, a removed one and a folder that the script lacks all
  just hide the disk. What exists is whatever the private tree holds, so there are no whiteout files.
- **The table is also the log.** A path has one entry, with its first status, however often it is used.
  It takes no lock, since any child may be killed.
- **The view is always on.** A call with no files costs the worker three tests of a word.
- **Links in temporary folders are followed**, though those folders are exempt. Models often run in one,
  with links to their inputs.
- **Children cannot see it.** The hooks on `exec` add the library to any environment, and its constructor
  takes it out again. So `env` prints what it would, and `ssh` and `srun` carry nothing to other machines.
- **A large file that is opened for writing is lent**: opened to read, and copied when the kernel first
  refuses a write. Opening 256 MB takes 12 µs; a copy took 100 ms in the spike.

The spike used `LD_AUDIT` to redirect the loader. That loads a second libc into each child. Instead, the
hook reads a program's run path, and puts the private folders first in `LD_LIBRARY_PATH`.

## Static and Go programs

The first version gave them private paths in their arguments and environment. That misses a path in a
namelist or on standard input, which worked in 0.2.0 because the task wrote the private text there.
Rewriting such files would have brought the hiding back, and cannot reach a pipe.

So a tracer stops these programs at system calls that take a path, and resolves it with the same code.
It sees their undeclared files too. The new path goes into a page that the tracer has each thread map:
the usual place, below the stack pointer, is another goroutine's memory in Go. The first version stays
for container runtimes, setuid and 32-bit programs, and where ptrace is denied.

## Compiled code in the script

HDF5 reads a missing source of a virtual dataset as fill values, and the script never names that file.
The script's process is running before Tessel is imported, so nothing can be preloaded.
`script/files/_compiled.c` points each library's own table of `open`, `fopen`, `stat` and `access` at
functions that raise Python's audit events. The watcher then syncs as it does for `open`.

## Costs

In turn with 0.2.0, on a shared machine with a load of 15 to 85 on 32 cores. None is from a quiet machine.

| | 0.2.0 | Now |
| --- | --- | --- |
| Worker's CPU for a tiny task, µs | 3.8-4.2 | 3.8-4.4 |
| With one file in and one out | 182-234 | 183-244 |
| With a scratch file out | 226-267 | 251-328 |
| Open and close, µs: declared; undeclared; a system file | 3.3; 2.5; 2.7 | 6.7; 6.6; 2.9 |
| Start a program; `os.system`, ms | 1.1; 1.2 | 1.5; 2.4 |
| Start a static program, ms; each of its opens, µs | 1.0; 2.2 | 4.5; 53 |
| 50 ms tasks with an input, an output and an undeclared read, share of ideal | 94.0-94.9% | 93.2-94.0% |
| The same, each starting a child | 89.7-90.9% | 89.1-89.3% |

Neither release reached 95% under that load. A worker's gap between two such tasks, on declared files, grew
from 1.34-1.47 ms to 1.44-1.53 ms, which is 0.2% of a task. The library is 2,800 lines,
where the dense spike had 420. That takes C from 6% of the source's lines to between 11 and 12%.

Later, in 64 chains of 50 ms tasks that each read and write 80 kB, on 16 slots under a load of 20 to 45, the tasks
ended at 94% of ideal. A task's own reading and writing took 0.5 ms, and the gap between two 1.5 ms. The barrier then
took another 0.8 s for 1,664 files, which is more than all of that. In the worker, no step was large but one: an output that
the next task only reads was copied for it, so that a change could be told. A checksum does as well, and the file is now moved.
That took the median gap from 1.16-1.22 ms to 1.06-1.09, or 0.2% of a task. `python -m bench file-chains` runs this.

## Wrong guesses

- That `__pycache__` could simply be exempt. Python tells versions apart by size and second, so two tasks'
  versions of one module could share bytecode. A private module now has none.
- That an append is a blind write. `if f.tell() == 0: write the header` looks the same from outside.
- That an extra hook is harmless. Programs ask whether `posix_spawn_file_actions_addchdir_np` exists. On
  glibc 2.28 only the hook does, so it has to do the work.
- That private paths had only hidden things. They also made each version a new key for a `functools.cache`.
  The library now counts opens, so a cached function that read a file and gives two results is an error.

## Not followed

Inline system calls in a dynamic program; a
child that writes after its task has ended; a shell that stays in an undeclared folder while another
process renames it. Attributes of the disk's folders are changed in place. A traced program's open for
writing copies the file at once.

The tracer's AArch64 registers have never been compiled or run.

## On glibc 2.28

The whole product was built and run in a `chroot` whose only libc is 2.28, from conda-forge's `sysroot_linux-64`, with
that channel's Python 3.12, GCC, Bash, coreutils, CDO, NCO, SQLite and Go. The kernel was still the host's. Of the 72 tests of
the view and the tools, 71 pass. The other expects `dash`, and Bash also looks at a script before it reads it. The run found one
fault, in new code: conda's Python has no `os.memfd_create`.

Open MPI's `mpirun`, with two ranks that write a declared folder and share a declared file through MPI-IO, matched the
line-by-line run at once, on glibc 2.36. It is now among the tools that are tested.
