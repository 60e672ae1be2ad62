# Tasks' text waits for its reader

**The problem.** Nodes sent standard error as fast as tasks wrote it, and the master queued it for a thread, dropping
what passed 64 MiB. Of 2 million lines, 1.17 million reached a file, with exit 0. Text that was still in a node's pipe when
the job ended was lost too, and so was a last line with no end. With `PYTHONUNBUFFERED`, each piece of a `print` was a write of its
own, and only 47,174 of a million lines came through whole.

**Options.**

- *Put it in the task's report,* as standard output is. That is in order and survives a resume, but a 20-minute task
  would show nothing until it ended, and one that crashes would lose its last words. Not built.
- *Stop reading the node's connection.* Its results and keep-alives would stop too. Not built.
- *Spool to the master's disk.* Only a larger bound. Not built.
- *Acknowledge each message.* Chosen. A node reads its pipe only while nothing is unacknowledged, so lines gather into few messages,
  and a task that outruns the reader waits in its write, as it would in the script.

Acknowledgements alone still lose the end, since a task can be done while its text is in the pipe. So a worker's news empties the pipe
first, and waits if 64 kB are unacknowledged. Emptying it regardless would be simpler, but tasks that each print less than a pipe
holds would then never be slowed. A task that waits for a pager must not fail by it, so waits of over 0.1 s don't count against a `timeout`.

| 200 tasks of 10,000 lines | Lines that arrive | Peak of script and master |
| --- | --- | --- |
| 0.2.0 | 1,165,670 | 103 MB |
| Now | 2,000,000, at 0.9 µs each | 73 MB |

Workers share one pipe, so writes of over 4 kB by two of them can still mix.

**Reports** were sent however far behind the script was, and fetched to the master's disk 16,384 ahead. They are on the nodes anyway,
so they now stay there while the script's socket is full, and 64 MiB are fetched at a time. With 1.5 million log records the
master's peak fell from 818 MB to 103 MB, in the same 40 s.

**The other queues**, by reading:

| Queue | Bound |
| --- | --- |
| Calls, and all that the master keeps of them | The window |
| Blobs that no task has read | 2 GiB besides the running tasks', and half of `TMPDIR`; see [bounds in bytes](bounds-in-bytes.md) |
| Chunks, and replies to peers | The receiver asks: 64 extents and 128 chunks a job |
| Mirrors | 16 rounds a pack, and 2 s of a node's link |
| Results to the master | The units that it sent |
| Anything to a silent peer | The connection closes after 5 s |
| Closes of freed files | 32; see `overdrafts.md` |
| One report, or the values of one `sync` | Their own size, which the script holds too |
| Progress snapshots to a script that is stopped | None: two small messages a second |
| Text in the script behind a failure that it has yet to meet | 32 MB in memory, and the rest in `TMPDIR` |

**Cost.** With the positions of `records-that-go-back.md`, three runs in turn on a loaded machine gave a median round trip of 4.3 to 4.6 ms
before, and 4.1, 4.6 and 7.5 ms after; tiny tasks ran at 120,000 to 130,000 a second before, and 119,000 to 158,000 after. The noise hides any
difference under a tenth.
