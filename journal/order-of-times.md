# The order of the times that a task reads, and change times

**The problem.** A task's pending inputs had recent times in program order, but its undeclared files took no part in that. So `getmtime(model) < getmtime(source)` was
`False` for a source that the script had written after the model. On Lustre, undeclared outputs of one second were equal.

| Option | Verdict |
| --- | --- |
| Run each call again that reads a made-up time | Chains that pick their newest restart would run twice, and in turn. Kept for the user's own code; see below. |
| Send all of the run's times with each call | They grow with each file that the script writes. |
| **The ticket has the times that the call read, and the script checks their order** | Chosen. Only a call that read an undeclared file's time and another has such a list. |

If the order is wrong, the call runs again. It is given the undeclared files' real times, and its made-up ones fit around those.

**The very time.** Order was not enough: with one writer, `date("restart") == getmtime("restart")` was `False`. A call whose own code reads a pending file's time,
itself or through the standard library, now runs again. The script settles that time, gives it to the call, and later publishes the file with it.
A resume that dates the file anew runs the call again too.
Sizes and `shutil`'s copies do not count. Nor do installed libraries, since xarray's ensembles would run twice. `tarfile`, `zipfile` and `filecmp` do.

Sixteen members' readers made 32 attempts, in each of three runs, and a chain of eight made 17, 18 and 18. The machine was too busy to time them.

**Change times.** Nothing can set one, so an input's showed when it was laid out. Python was shown the modification time instead. The script's files now bring
their real ones, and the view shows them to programs too. They are in a table of the worker's that outlasts a call, since an entry for each call would undo the
keeping of large folders. That costs one `lstat` for each file that is dated.

A pending file whose time a task set or copied, or whose mode or owner it changed, has a second moment in its stamp, for its change time. A change time that a task's
Python code reads of an undeclared file is checked against the one that the script would see, and the call runs again if they differ.

**After the run** the disk's change times were those of publishing, so `ls -tc` put a slow early output after the script's later file.

| Option | Verdict |
| --- | --- |
| Publish strictly in order, and have the script's writes wait | Serial for any loop that writes a namelist. |
| Touch all files at the end, a tick apart | 100,000 outputs would wait 400 s at 250 Hz, and a day on Lustre. |
| **Touch those that are out of place, in order, and wait a tick for as many of the newest as fit in 2% of the run, or 32** | Chosen. Older ones can be equal, and none is reversed. |

That costs two `lstat`s for each changed file, at most one `utime`, and those ticks. It was not timed. A run that is cut short skips it, and its resume does it.

A second script showed that a write to a file that was already open took no turn at all, for either time. Nor did a `chmod` or a rename. They do now.
See [the limits](limits/times-of-outputs.md) for the rest.

**A server's clock.** Under load, a file that the script touched sorted before earlier calls' outputs in 20 of 154 runs. The first guess, a stalled local clock, was wrong.
A trace showed that the estimate of the server's clock, which moves every 4 ms, had passed that clock, which moved every 20 ms. One branch allowed nothing for that,
so it took the new file for one from before the write, and left it the disk's time. Now every branch allows 50 ms, and a change time that has moved always counts.
That costs one `lstat` for each write to such a disk.

Three more ways to the same answer went with it. `touch` of an existing file counted as a change of status only. The publishing thread could tick off a write that was
yet to come. And a program could start before the server's clock had passed the times given out. It now waits up to 50 ms longer there, if a file has just been written.
