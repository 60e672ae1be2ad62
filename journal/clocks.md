# Files' times on NFS and Lustre

## The problem

Three places compared a file's time with this machine's clock, or needed microseconds in it. NFS dates
files by the server's clock, and Lustre keeps whole seconds. With the C library wrapped to simulate
them, 29 of 40 tasks read a stale input (1 s of skew), and `max(files, key=getmtime)` picked the first
restart file. `tests/sites/odd_disk.c` is such a wrapper. Nothing here has run on real NFS or Lustre.

## Has an input changed?

A file's times were trusted if they were a tick older than our clock. With the server behind, every
file looked old.

| Option | Why not, or why |
| --- | --- |
| A wider margin | Still a bound on skew. |
| Ask the file system for its time | Inputs are often in folders that cannot be written to. |
| Sleep out a tick before reading | 50 ms, or 2 s, for each input, most of which are read once. |
| **Trust times once they have stood for a tick of our own monotonic clock** | Chosen. It needs only that both clocks run. |

The price is that an old file is hashed on its second use too, and on every use within the first tick.
For 1 GB in the page cache, the calls cost 1.3 s, 0.2 s and 0.1 ms of the script's CPU, where they
cost 1.4 s, 0.1 ms and 0.1 ms.

## Did a task set a time itself?

The worker called a time "set" if it was over 3 s from its own clock. It now compares with the file's
change time, which comes from the same clock as the file's own, and costs no extra call.

## Dating published files

They now get the time of their own file system, read from a nameless file once for each batch. File
systems that agree with this machine share one sequence of times, so order holds across them. I first
recognised those by exact equality with the kernel's coarse clock. That never held on the test machine,
whose file times are finer.

Whole seconds cannot show the order of N tasks that ended within one, though line by line they would
have taken N or more.

| Option | Why not, or why |
| --- | --- |
| A second for each version | Three million versions are 35 days. |
| Date them into the past | Outputs would be older than the inputs that the script had just written. |
| Wait until the clock has caught up | 100,000 outputs would take 28 hours. |
| **A second for each task with a pending file, into the future; the script's own later files follow** | Chosen, but only if the user's code asks for times. |

What remains: unless the user's code or its shell commands ask for times, tasks that end together leave ties,
as quick tasks do there line by line. If they ask, a file that a child program or a later job writes can look older than files that
were dated ahead. And a node whose data folder keeps whole seconds cannot tell in which order one task
wrote its files within a second.
