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

**What it costs.** A look at an idle daemon thread took 60 µs, at each task's end. A thread that ticks with `sleep` holds its first task up for 5 s. A program with none of the task's files holds it for 30 s,
and later ones of that name for 5 s. Waiting for as long as it computes was tried, and hung scripts that had been right.

## Writes that no ticket brings

Stopping the job at each of these refused every server that keeps a log. They now go straight to the script.

| Write | What the script does | Why not in the ticket |
| --- | --- | --- |
| An addition to a log | Appends it once the worker's latest call has retired. | There may be no next call, and a call may be taken back. |
| A file, during a call, by a helper whose wait has a timeout | Stops if the attempt that retires lacks it. An addition is appended instead. | The next attempt would not wake that helper. Making the file anyway would be wrong if the stale attempt had asked for it. |
| A polling call's small new file | Puts it on disk if the call is the oldest, and a thread has looked for it. | The call is waiting for that thread. |

## A helper that something else wakes

At first only helpers with timers counted, and only at paths that the last attempt did not write. A client, a named pipe or a signal can wake one too.

| Option | Verdict |
| --- | --- |
| A new worker after each task that leaves a helper | That kills the helper before it writes, and tqdm or Zarr would need one for each call. |
| Suspect every helper's write | Refuses each stale call that writes through Zarr. |
| **Suspect all helpers' writes in a call during which an exposed thread has woken** | Chosen. |

A thread is *exposed* unless it waits, with no timeout, only for a lock, a child, an unnamed pipe or a pair of sockets. Its count of context switches says whether it woke.
Helpers are marked by an I/O priority, which their own threads and programs inherit. That replaced a list of 128 ids, which missed those.
A suspect write of an attempt that does not retire is let off only if the last attempt leaves the same bytes. The worker tells of one within 50 ms, since it may be killed during the call.

**Worse.** A stale call is refused if it asks a listening server to write a file, or if tqdm's monitor wakes while Zarr writes for it.

**Its globals.** A worker has only those of its latest task, so such a thread met a `NameError`, which it may catch. Keeping them would give stale values, and tracing its threads is slow.
So each global that goes leaves a key with its hash in `builtins`, which hears the failed look-up and stops the job. Python then looks built-ins up more slowly, in workers that have such threads.

**What is left.** A helper dies with its worker, as at the job's end, so what it would have written later never happens. A program that is let off gets a notice for that.
