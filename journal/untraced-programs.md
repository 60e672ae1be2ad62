# Programs that cannot be followed

**The problem.** A container, or a static program where `ptrace` is denied, sees the node's disk. It was given private paths in its
arguments, but one that opened a declared `namelist` by name read the script's latest: `[4, 4, 4, 4, 4]`, with status 0.

| Option | Verdict |
| --- | --- |
| A mount namespace with the private files bound in | Not built. It needs a user namespace, which sites that deny `ptrace` tend to deny, and which breaks setuid runtimes. Docker's daemon would not inherit it. |
| Start it in the private twin of its folder | Mends only relative names, and hides the folder's other files. |
| Watch the disk's file for opens | The script opens it too, and a missing file cannot be watched. |
| Search arguments and namelists for the name | A guess: the name may be compiled in. |
| Refuse unless each path that differs from the disk was handed to it | Chosen. |

Two cases are let through, and checked after the task: an input that the disk held all along, and an output that the task then made itself.
A file that the program could update is refused before it starts, or it would change the user's own copy.

**What it costs.** A task that copies its input to a temporary folder and starts a container there is refused if the disk's file
differs, though it was right. Nothing tells it from one whose namelist names the original. A program that is handed a path and also opens it by
name still finds the disk's. Each path that a call only reads takes one more mark in the table.

**Found on the way.** Inside a declared folder, every argument and variable was taken for a new file and rewritten, `exec` included. So the
one way that the manual called right did not work for a program with arguments.

**A wrong guess** was that hooks on `mount` and `chroot` cover runtimes that do load the library. Under `unshare -r`, children
cannot open the worker's table, and silently had no view: `2, 2, 2`. So a process now checks at each `exec` that its child can join. `srun` and `sbatch` are checked as they start. `ssh` is not,
since tasks use it for much else. No real container runtime was tried.
