# The scouts' jail

**Problem.** A [scout](run-ahead.md) runs the user's own lines, on turns that may never come. It removes files, commits to
SQLite and starts shells, and nobody may see any of that. Those lines must also *work*, or the scout learns nothing. Scouts fork from
each other, up to thousands, and each must go on with its parent's files as they were.

## Options

| Jail | For | Against |
| --- | --- | --- |
| User and mount namespaces, with overlays (the first prototype) | The kernel does all of it | Many sites forbid them. Only chosen folders can be written. A child cannot branch its parent's overlay, and they nest only two deep. |
| The tasks' view alone | No privilege. Shells, SQLite, netCDF and static programs already work in it | It is a library. Pipes, sockets and signals get past it. |
| Landlock and seccomp alone | No privilege, and nothing gets past | Every write fails, so the scout stops at the first namelist. |
| **The view, with both behind it** | Writes work, and a gap in the view is only an error | Linux 6.2 or later. |

A toy of the last kept ten of 14 deeds private and had three refused. One leaked: setting a folder's date.

## What the toy's filter missed

It refused two system calls, and allowed the rest. Going through the rest found more than the date:

| Leak | Now |
| --- | --- |
| Landlock has no say on modes, dates, owners or extended attributes | The filter makes those calls seem to succeed. The library adds a sixth argument that lets one through, once it has seen that the target is private. |
| A lock needs only a descriptor for reading. A scout that read a database would have made the script's commit fail | Locks seem to succeed. |
| A running program's file cannot be written | A scout runs its own copy. |
| A named pipe can be opened to read, which takes another's input | The library refuses. Landlock cannot tell it from a file. |
| A pair of datagram sockets can send to any address | Only connected kinds of pair are allowed. |
| System V objects, others' priorities and limits | The filter now lists what is *allowed*. |
| Inherited descriptors hold the script's `flock`, keep its pipes open and share its offsets | All become `/dev/null` in C, before any Python runs, and the script waits for that. Files are opened again. |
| `os.wait()` in the script would have got a scout | The script's scout is its grandchild. A script that handles `SIGCHLD` has none. |

## A child's files

| Way | A fork costs |
| --- | --- |
| Copy the tree, as the toy did | All of the bytes |
| **Hard links, copied at the first change** | A link for each file, and a new folder for each folder |
| A frozen layer for each fork, searched in turn | Nothing, but a spine's layers grow without bound, and nobody knows when one may go |

The view already copied a linked file before a change, for the store's files. So links took few lines. A spine forgets the files of the
turns that it has left, which keeps its tree small. A link changes a file's change time and its count of names, and Tessel would take
that for an edit, so the view shows the old ones.

`python -m bench.jail`, on four cores with ext4, in ms until the parent goes on (medians of 30, one run). The scout had a file open for
writing, so it also waited for its child to enter.

| | Plain fork | From the script | From a scout, with 0 files | 10 | 100 | 1,000, in 200 folders |
| --- | --- | --- | --- | --- | --- | --- |
| Bare | 1.3 | 21 | 8.3 | 8.9 | 18 | 80 |
| With xarray and SciPy | 7.2 | 55 | 15 | 17 | 23 | 77 |

The script's fork is two, and it waits for the kernel's guards. A file costs about 0.07 ms, so a spine that kept a thousand would be bound by that.

A *warden* process holds a descriptor for each scout. When one ends, however that came, it kills its process group and removes its
tree. Programs cannot leave the group, since the filter ignores `setsid`. It also kills all scouts if their disk loses half of its room,
down to 8 GiB, so that they never fill it under the script.

## Wrong guesses

- **Limits.** I lowered the scouts' limits on processes, file size and core dumps. Then no attempt was adopted: a call carries the
  script's limits to its worker, so each call was another. They stay as they are now.
- **The process id.** The namespace had given a scout the script's id. Some twenty parts of the runtime compare it, to keep out of the
  script's own forks. Replacing `os.getpid` would count as a change to a library, which calls also carry. So libc's is hooked.
- **Which paths are private.** The check took those below the tree's root. A copy is drafted *beside* the root, so every copy lost its
  mode, and no program of the user's could run.
- **The process group** was set by the child alone. For a moment it passed for one of its parent's programs.

## Finding the script's programs

After each program that it starts, the script looks for any that are still running. That read the status of every process on the
machine, and scouts add thousands. Linux gives out ids in order, so it now looks only at those given out since the last look, and at the
ones that it knows. It goes back to the full list if over 4,096 have been, or if the kernel does not say.

Among 1,650 idle processes, a search took 44 ms on `a72bc777`, and takes 0.7 to 1.2. Scouts are new processes, though, and their statuses
were then 43% of the script's time in `surge_program`. All in a session descend from its leader, so now only the leader's is read.

## Left open

- Reading another user's file may set its time of access, and `inotify` tells of any read.
- A scout that crashes may leave a record with a program that collects core dumps.
- Before Linux 6.12, Landlock cannot keep signals inside, so the filter refuses all, and a scout cannot stop its own programs.
  That was tested by making this kernel act as the older one. No older kernel was tried, and no ARM machine.
- A scout's two hard links to one file come apart at the first write. Like all that a scout gets wrong, that only wastes an attempt.
