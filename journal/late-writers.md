# What a task leaves running

**The problem.** A task's end waited 5 s for a program, and not at all for a daemon thread, a daemon in `/`, or a process that shared a pipe with it.
What those wrote later went into a private tree that nobody collected. At best there was a notice.

| Option | Verdict |
| --- | --- |
| Wait for everything to end | A pool or a cached helper never does. |
| Refuse whatever is left | That refuses tqdm, Zarr and joblib. |
| Let leftovers write in place | Out of order, and on the wrong disk. |
| **Wait until each has ended or is at rest, and stop the job at a write that no call can take** | Chosen. |

`/proc` tells the system call that a thread is in. One that runs or sleeps will go on by itself, and is waited for. One that is blocked on a descriptor or a lock
is at rest, and may stay if something can ask it: it reads a pipe of the worker's, listens on a socket, or is a daemon thread. That is a guess, since a wait may have a timeout.
It only chooses between waiting and a refusal, because a thread of the worker then watches for writes, and tells the master.

A first version let off any process that shared a pipe. `Popen(download, stderr=PIPE)` is at rest while it waits for the network, so only the reading end counts.

**What it costs.** A look at an idle daemon thread took 60 µs, at each task's end. A thread that ticks with `sleep` holds its first task up for 5 s. A program that computes for ever holds its task for ever, with a notice; it used to be let off after 5 s.
One that sleeps for over 30 s is refused. So is a helper that keeps a log.

**What has no one answer.** A helper that wakes by its own timer may do so during a later call, whose files its own then are, or after the job, which has ended it.
Line by line, it races with the script in the same way.
