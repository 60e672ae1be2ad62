# Three million calls: memory, the window, and a resume

**The problems.** On 398 machines the master took 4.5 GB, and the script 1 GB. The window of 768 MB held 2.3 million of the job's three million calls, so its last members began late.
And after a kill at 900,000 calls, every slot idled for 225 s.

**The run.** `python -m bench.tours --nodes 400 --members 115200 --seconds 11 --death-every 60 --kill-at 0.7`: a real script, master and head, with modelled nodes. It ran once, on four cores of
a machine that had about two runnable processes a core. The answer was right, through 12 deaths and the kill.

| | First run | Resumed, with about two million calls done |
| --- | --- | --- |
| First call; last call | 115 s apart | 12 s; 142 s |
| 95% of the slots busy | By 30 s | 72 s |
| Slots busy from then on | 98 to 100% | 97 to 98% |
| Most resident memory: script; master | 905 MB; 661 MB | At most 905 MB; 926 MB |

## Memory

The 4.5 GB was not measured again, but it follows from [the stalled commits](commits-never-starve.md). 1.7 million finished tasks were waiting for the ledger, and the master kept each one's unit, outcome and record,
which would be about 2.5 kB a task. Now a finished unit is let go within a second. In the middle of the run above, the master had 324 MB of its own, and the rest of its peak is pages of the graph's files.

## The window

It is a quarter of the memory that the script may use, up to 1.5 GB. A call of this job takes 334 bytes of it, and about 500 of the two processes' memory.

| Option | Verdict |
| --- | --- |
| A larger constant | A small allocation would run out of memory sooner. |
| A share of memory with no cap | Thirty scripts on one login machine would each count on the same memory, and no job in view needs more. |
| A share of the free memory | A run would depend on its neighbours of the moment. |

The master's cache of small outputs, and the pages that it keeps mapped, were each a quarter of the window. They now stop at 192 MB, which is what the old default gave.

## The resume

The script has to make every done call again before it reaches one that is not. The 225 s were for another script, so the two do not compare exactly, but calls and their reports have since become several times cheaper.
The 72 s are 35 µs for each done call, of which loading the ledger is 5. At that rate the target of 60 s holds up to 1.7 million done calls, and a kill near the end of this job would take about 100 s.

Both processes were near a full core. A resumed master fetched each skipped step's report from the nodes, with a handshake to each, and sent it by itself: 9% of its time, and 4% in handshakes. Those reports have a few checksums between them,
so now one of each is fetched, and they go in runs like any others. The run above was before that change, and the machine was too busy to time it afterwards.

| Not built | Why |
| --- | --- |
| Let the script start while the ledger loads | It needs the ledger's notes first, which a quick pass could give. That is 10 s at most, and only if the master can then catch up. |
| Hold skipped reports back until the script has passed the done calls | The script's other threads took a quarter of its time. But all that waits for retirement would pile up meanwhile. |
| Run the last run's unfinished calls meanwhile, as attempts for the script to adopt | The only way to seconds. It needs those calls, their blobs and their code stored durably, and speculative calls that can tour. |

## The end of a run

From the last sync to the exit took 6.6 s. The master's own ending is 0.13 s with 100 nodes. The script then waits for the kernel to free the master and its files: 0.6 s at half a million calls, and 3 s at three million.
That wait stays, since a master that outlives its script would look like a program that the script had left running.

Nodes went on dying to the end, and the last step came about 100 s after most. That was not traced. A dead node's chains run their lost steps again one after another, which would explain it.

## Later: a kill near the end, and a blackout

Both runs had 400 modelled nodes and steps of 7 s, on a machine with three or four runnable processes a core. They came after [the graph's loops moved to C](compiled-walks.md).

**Killed after 90% of the steps**, the job made its first call again at 9 s, and its last at 143 s. The answer was right. Slots were 25 to 45% busy from 30 s on, and never full:
only 38 s of work for each slot was left, and it came no faster than the script reached it. The master was at a whole core. It spent 13% on skipping calls, most of that in copying
their results, which is now in C. Members with one or two steps left are too short for a tour, so they went as 55,000 units.

**When all nodes were lost at once**, since the model had been starved of CPU, the master was still stuck three minutes later. Remakes scanned every version once for each lost node, all in one tick.
That is now one scan for all, and none if most of the job's data is away. With `--blackout-at 100`, 85% of the slots were busy again 95 s after the nodes came back. The model had a quarter of a core then,
and that run was stopped before its answer.

## Later: one ledger, resumed many times

`--keep DIR` keeps a killed job with its nodes' store. The job had 400 modelled nodes and steps of 11 s, and had lost its nodes once. Each figure is from one run, on four cores.

| | 80% of the steps done, on 248c519b | The same, now | 90% done, now |
| --- | --- | --- | --- |
| First call | 9.6 s | | |
| From the first call to the last | 93 s | 77 s | 71 s |
| 95% of the slots busy | 54 s | 44 s | 60 to 70 s: 84% at 50 s, and 92% at 60 |

So the target of 60 s holds at 80%, and is just missed at 90%. The gain includes that of cheaper calls in the script. The master is at a whole core until the slots are full.

| The master's CPU time, old and new in turn on a busy machine | 248c519b | With `core/resume/_records.c`, and no reads of empty columns |
| --- | --- | --- |
| Until the first call | 8.8 and 9.3 s | 6.5 and 6.3 s |
| To take in a call, over the first 300,000 | 11.8 and 12.1 µs | 11.2 and 9.4 µs |

**What stands in the way.** The profile is flat. Of the master's first 50 s, loading took a sixth, and taking in calls a third: a third of that to skip them, and nearly as much to follow their undeclared reads.
The rest is the ordinary work of 400 sessions, and of chains too short to tour well. So to start the script during the loading would gain little: the master could not catch up.
Slots can be fed sooner only from calls that the last run stored, which is still not built.

At 80%, the answer was right on 248c519b, and with the C loops, in a run that a busy machine slowed. The two runs of the last columns were stopped before their answers:
one to make the later ledger, and the other by a time limit, at about 180 s, when under 1% of the slots were busy. On 248c519b too the last steps came 60 s after most. That was not traced.
