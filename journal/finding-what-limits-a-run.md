# Finding what limits a run

**Problem.** A slow run looks the same whatever the cause: slots are idle. The answer has to name a
line of the script, and the master has no time to spare for each task.

**Options.**

- *Critical-path analysis of the graph.* It needs a duration for each task and a pass over millions
  of rows. It also cannot see the commonest fault, a sync in a loop, which leaves no edge. Not built.
- *Sampling the script's stack from a thread.* Not built: the sampler holds a frame for a moment, so
  a function's locals could outlive its return, and a file that the script leaves to the reference
  count to close could be flushed late. Watching must not change an answer.
- *Accounting for slot time.* Chosen. Idle slots are sampled on the master's tick and blamed on one
  cause. Occupied slots are accounted for once for each unit, at its commit. The script notes its own
  line when it is about to wait, and a thread sends that ten times a second if it has changed.

**Cost.** CPU time inside the observer, against the master's whole CPU time. One run each, on 4
embedded slots of a heavily loaded 32-core machine:

| Run | Observer | Master |
| --- | --- | --- |
| 500,000 empty tasks | 0.063 s | 3.04 s |
| The same with `--trace` (59 MB) | 0.66 s | 3.30 s |
| 3,000 calls, each synced | 0.16 s | 4.05 s |
| `examples/ensemble.py` | 0.025 s | 0.98 s |

Importing the progress code takes the script 0.5 ms, and the observer takes the master 3.8 ms.

**What was wrong at first.** Each cause is tested with a script that has that fault, and one of those
found a gap. A script that wrote 8 MB outputs under a small window was told to raise the window (55%
of slot time) when the disks were the limit (shown as 14%). A unit frees its slot when it has run,
and the copying comes after. Idle time is now blamed on storing while the oldest unsettled task has
large outputs that are not yet on two disks.

With a floor of 2%, the tutorial's one real fault (62%) came with a finding about the script's own
code that was only noise. The floor is now 5%.

The observer reads the master's internals, and a renamed attribute once crashed the master. An
exception in the observer now ends the watching, with a notice, and not the run.

**Known guess.** When the window is full behind a chain, the master cannot see whether independent
calls would follow. It blames the window unless that chain has already outlasted several windows.
