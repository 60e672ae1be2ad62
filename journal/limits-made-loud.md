# Limits that cannot be mended, and how each is said

| Limit | Why no fix exists | What is said |
| --- | --- | --- |
| A task's effect on a server or an untracked path is repeated | A worker that dies just before its request and one that dies just after leave the same traces. Running again doubles one, and not running loses the other. | If an attempt was lost, and the next connects or changes an untracked path, the run names the line. |
| The heads' records go back in time | With a majority of the copies gone, no survivor has the entries. | Nodes that remember stop the job. The ledger's length is also kept with the undo log, so a run stops once when none does. |
| A task is blocked for good | `sleep(10**9)` looks the same as a hung mount. | Its node names it after ten minutes with no CPU. |

The first design had the view tell the node before a task's first outside effect. That says nothing if the node dies too, unless the
task waits for the master. Judging by the second attempt needs no wait. It names a queued unit's line needlessly, and misses a second
attempt that finds its work done, which is harmless. A task that was running when the *script* was killed is not named.

Another processor is no such limit, since its node can be refused, as one with other packages is. It only gets a warning:
`other_processor_not_refused`. The refusal needs a way to allow the difference, for sites whose login nodes differ from the rest.

## A call that runs in the script

A task that opens a shared log with mode `"w"` runs its first call in the script, and so again on a resume. The design gave such a call a
record, and the resume its recorded result. That was not built: the log would then hold the second run's seed, and the result the
first's, which no line-by-line run gives. Now that all files go back, the call is like any other line of the script. Its readers run again if its result differs.

**Tests.** `tests/resume/test_loud_limits.py`.
