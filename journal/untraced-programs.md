# Programs that cannot be followed

**The problem.** A container, or a static program where `ptrace` is denied, sees the node's disk. It was given private paths in its
arguments, but one that opened a declared `namelist` by name read the script's latest: `[4, 4, 4, 4, 4]`, with status 0.

| Option | Verdict |
| --- | --- |
| A mount namespace with the private files bound in | Not built. It needs a user namespace, which sites that deny `ptrace` tend to deny, and which breaks setuid runtimes. Docker's daemon would not inherit it. |
| Start it in the private twin of its folder | Mends only relative names, and hides the folder's other files. |
| Only watch the disk's file for opens | A missing file cannot be watched. |
| Search arguments and namelists for the name | A guess: the name may be compiled in. |
| Refuse unless each path that differs from the disk was handed to it | Chosen. |

Two cases are let through, and checked after the task: an input that the disk held all along, and an output that the task then made itself.
A file that the program could update is refused before it starts, or it would change the user's own copy.

**What it costs.** A task that copies its input to a temporary folder and starts a container there is refused if the disk's file
differs, though it was right. Nothing tells it from one whose namelist names the original. Each path that a call only reads takes one more mark in the table.

**Found on the way.** Inside a declared folder, every argument and variable was taken for a new file and rewritten, `exec` included. So the
one way that the manual called right did not work for a program with arguments.

**A wrong guess** was that hooks on `mount` and `chroot` cover runtimes that do load the library. Under `unshare -r`, children
cannot open the worker's table, and silently had no view: `2, 2, 2`. So a process now checks at each `exec` that its child can join. `srun` and `sbatch` are checked as they start. No real container runtime was tried.

## Second pass

- **`ssh`** is now checked like `srun`, unless it only carries `scp`, `sftp`, `rsync` or `git`, which have the view. So `ssh host mkdir` in a task with a pending input is
  refused, though it was right. This is still a list of names. Knowing SSH by its greeting on the socket would miss every client of a `ControlMaster`.
  Taking any connection for a remote program would refuse downloads and `mpirun`. Only `ssh` was tried against a real server; the other schedulers' commands were not.
- **A copy** of an input, in what the program is handed, now counts as the input. That lets the temporary-folder recipe through again.
- **Undeclared reads** are not seen at all. The common way to go wrong is a namelist that the script rewrites for each member. So such a call is refused if the script has
  overwritten, before the call retired, an undeclared file that this run had written. A file that only grew is let off. A rewritten progress file is refused in vain.

## A handed file that is also opened by name

This was called a limit, since its twin, which opens only its argument, looks the same. But the disk's file can be watched.

| Option | Verdict |
| --- | --- |
| Have the script wait before it overwrites a handed file | Right for both, but makes the usual recipe serial, and comes too late for the first calls. |
| Refuse whenever the disk differs | Refuses the usual recipe. |
| **Watch the disk's file with `inotify` while the program runs** | Chosen. If nothing opened it, the program did not. |

An event names no process, so the call runs again, while the script leaves that path alone. It is refused at the fifth such attempt.
The watch costs two forks, and up to 20 ms at the task's end.

It hears nothing of a name that is missing, or of a `stat`: `container_misses_pending_name` is [still a wrong answer](limits/unfollowed-readers.md).
So is a server on another machine that a task asks, over any socket, to read a path: paramiko's upload and its remote command are the same encrypted bytes.
Each line that runs an unfollowed program gets a notice.
