# A background program that prints

**The problem.** Such a program has the real standard output, so its text could come before that of earlier calls. The script waited before each event by which it
might ask the program: a signal, a connection, a change to a file. A write to an open pipe has no event, and a thread may not wait, since a task may be waiting for it.
A process pool is asked in just that way, and was not counted at all.

| Option | Verdict |
| --- | --- |
| Hook `write` too | Misses semaphores and shared memory, and threads still cannot wait. |
| Give the program the spool | Parallel, but it loses the terminal, and what it prints after the script's end. |
| **Each call waits while such a process lives** | Chosen. The list of events went. |

The search now covers only the script's own processes. It had taken any newer process on the same terminal.

**Worse.** An ensemble is serial, with a notice, beside a server or pool that shares standard output. That includes joblib's idle workers, until they time out.
`multiprocessing`'s own trackers do not count, nor does anything if the output goes to `/dev/null`.
