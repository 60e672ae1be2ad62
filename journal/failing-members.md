# Members that fail

Times are whole runs on a machine with a load of 40 to 60 on 32 cores, so only large ratios count.

## Raising at once

**Problem.** The first of 160 tasks of 0.5 s failed, on 4 slots, and the barrier raised after 21.5 s.
A sync of 80 results took 11 s. Both now take 1.6 to 1.7 s, about what the script's end took already.

A barrier only had to stop waiting. A sync must raise the *earliest* failure that prevents any of its
values, and `sync(combine(results))` depends on the failure through a task that waits for all the others.

| Option | Why not, or why |
| --- | --- |
| Stop at the first failed item of the list | Misses readers and accumulators, and the list need not be in program order. |
| Walk the graph from each failure, for each sync that waits | A script that carries on pays failures times syncs. |
| Fail the readers at once | Changes how inputs are counted, which taking tasks back relies on. |
| **Send only the cause ahead** | One pass over what a failure dooms. A sync gives up once that cause is before the first unsettled task, as no earlier one can then appear. Unfinished values get the same report, so they stay pending in the script with no new state. |

Being prompt only where no `try` could catch was considered. It is not needed: what is still being
written stays trapped, and a `try` around the whole script is common.

## Lines that did not wait

A lifted `print` that a failure skipped was silent: the script ran on to its end, and if it had caught
the failure at an earlier sync, the line was just missing. The master now reports such a task, and it
counts as a failure of its own line. The script stops at its next call. Before a removal, it used to
raise *any* unseen failure, which took a member's exception away from the sync that would have caught
it. It now raises only if a lifted line has failed or been skipped.

## Many failures

A failure ended its unit, and the rest of the batch was planned again: quadratic. 20,000 failures took
31 s to reach a barrier, and 40 s to catch one by one. Now a worker goes on past a failure if the call has
no retries and is tied to no other in the unit, and one commit records them all. Where that does not
hold, batches of that kind shrink to twice the last run of successes.

| 20,000 calls on 2 slots | Before | After |
| --- | --- | --- |
| The master's CPU time, if all succeed | 0.40 s | 0.43 s |
| The same, if all fail | 52 s | 1.2 s |
| The whole run, to an uncaught barrier | 31 s | 2.5 s |
| Catching each at its own sync | 40 s | 4.4 s |

A failure still costs the master nearly three times a success. Each has a report to deliver.

The guess that the master was all of it was wrong. After its fix, catching still took 35 s: the script
walked its syntax tree twice for each exception, and asked the master for a report that it already had.

## Carrying on

| Way | Line by line | Parallel |
| --- | --- | --- |
| `try` around the call | Plain | No |
| `try` around a sync | The script dies at the call | Yes |
| A new name, such as an option to return exceptions | Needs a definition outside Python | Yes |
| **Catch in the task, and return the exception** | Plain | Yes, and a resume skips the member |

**A `try` straight around a call still waits** (17 s for 32 members of 0.5 s on 16 slots). In
`try: scores[m] = run(m)`, whether the dict gets its key, and whether the handler runs, hang on the
outcome. Running on as if it succeeded needs a way back: a fork, or lines that run twice. Putting the
statement off needs the handler to run later with the variables of that turn of the loop, and every
container that either branch touches to be trapped until then. That is sound only for a short list of
handlers, each a special case, and the same script is parallel once the `try` moves into the task. So
the line is named, with that change.
