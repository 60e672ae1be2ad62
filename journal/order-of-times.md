# The order of the times that a task reads, and change times

**The problem.** A task's pending inputs had recent times in program order, but its undeclared files took no part in that. So `getmtime(model) < getmtime(source)` was
`False` for a source that the script had written after the model. On Lustre, undeclared outputs of one second were equal.

| Option | Verdict |
| --- | --- |
| Run each call again that reads a made-up time | Chains that pick their newest restart would run twice, and in turn. |
| Send all of the run's times with each call | They grow with each file that the script writes. |
| **The ticket has the times that the call read, and the script checks their order** | Chosen. Only a call that read an undeclared file's time and another has such a list. |

If the order is wrong, the call runs again. It is given the undeclared files' real times, and its made-up ones fit around those.

**Change times.** Nothing can set one, so an input's showed when it was laid out. Python was shown the modification time instead. The script's files now bring
their real ones, and the view shows them to programs too. They are in a table of the worker's that outlasts a call, since an entry for each call would undo the
keeping of large folders. That costs one `lstat` for each file that is dated.

**Not mended.** After the run, the disk's change times are those of publishing. Touching all files again in program order gives ties, unless it waits a tick for each:
up to 10 ms, or 1 s on Lustre. It would also spoil the real times of the script's own files. See [the limits](limits/times-of-outputs.md) for the rest.
