# Small outputs in batches, and the script's own files

## The problem

A task that keeps one small file cost the script 560 µs, against an aim of 150. To put the file on disk took 78 system calls and 210 frames. The draft was
made in the user's folder, under the observer, which looked up the folder and the file again for each of `open`, `write`, `fchmod`, `utimens`, `close`, `link`
and `unlink`. Each call also gave up the GIL, which a busy script returns only after 5 ms.

The floor, plain Python that creates a file and renames it, took 148 µs on the same ext4 disk in the same minutes. So the aim cannot be met by any design
that makes files in the script's process.

## Options

| Option | Verdict |
| --- | --- |
| Pause the observer for a draft in the user's folder | No. The observer would take the file for an old one, and keep and sync it at its next change |
| **Write drafts in the staging folder, and name each by one observed rename, a run at a time in C** | **Chosen** |
| The same from a helper process | Not built. It moves the kernel's time to another process on the same machine. The C function already runs beside the script, with no GIL, and a helper would need the run's marks and its own end |
| Nodes stage small files, as they do large ones | Not built, and the next step on a shared file system: many clients would make files, and the script only rename them. It needs one message for a batch, where there is one for each file |

`paths/small_files.py` chooses the files: one plain file with the usual mode, at a free name, in a folder whose group, lists and labels match the staging
folder's. `intercept/new_files.c` writes them, and stops at any error, so that the general way meets and reports that. A kill leaves each file whole or
absent, and drafts only in the undo log's folder, which the next run clears. Order is kept: a run ends before each file that is not small.

On an idle machine, `kept` now takes 256 / 280 / 332 µs to retire, and took 612 / 688 / 688. To submit, it still takes about 190. By `strace`, a file now takes 29 system calls from one rename to the next, and took 76. Those that name the user's folder fell from 33 to 7. The script's
frames for a file that is shown fell from 210 to 90. A script of 4,000 files was killed three times while it published: each file was whole or absent, and
nothing else lay in the folder. No shared file system was tried.

**A mistake:** the mode was read from the umask once to choose a file, and again to write it. A script that changed its umask in between got a private file
as 0644. A second reader found that within ten minutes, and the round now reads it once.

## The script's own operations

`namelist` writes, renames, passes and removes a file for each call. Plain Python takes 77 µs for that, and Tessel about 2,000: a fifth in the kernel and the
observer, two fifths in judging the three operations, and a third in the call.

One status now serves all of a change's notes, a file that is kept for earlier tasks is read once and not twice, and a second change before the next call
asks nothing. That took 920 frames to 764, and 218 system calls to 205. On the idle machine the whole fell from 2,758 / 2,847 / 2,879 µs to 2,445 / 2,587 / 2,783.

**Tried and undone:** reading `/proc/self/fd` relative to its descriptor. That is a shorter walk for the kernel, but the preloaded library then resolves that
descriptor for each name, which added 29 system calls. The budget's test caught it.

Two parts each listed the open descriptors at a call, for 12% of the time. They now share one list, which leaves 177 system calls. That came after the timings.

What remains is thirty parts of 20 to 150 µs. The largest are that list (6%), the snapshot (7%) and the kept copy (7%). The aim of 350
needs another design, in which a file that the script writes and passes is known from its writing, and is not found again on disk by each part.

## A preloaded library turns the short way off

The full suite failed `test_clocks.py`, whose preloaded library makes the disk look like NFS. The short way asks the kernel directly, so it noted other times than
Python then saw, and the script was told that another program had changed the file. Any library of the user's that stands before libc's file functions could do
the same, so with one of those every file now takes the general way. The price: those tests do not reach the short way, and no odd clock has been tried on it.
