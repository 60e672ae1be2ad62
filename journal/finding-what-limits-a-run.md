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

## A chain that has cost nothing yet

**Problem.** Fifteen new scripts with known faults showed one wrong answer, on the fault that matters
most. With 0.1 s simulations feeding a 0.08 s `ReadWrite` accumulator on 4 slots, the simulations
fill the slots while the chain falls behind. No slot time is lost, so `why` said that more nodes
would help. The time left read 11 s when 21 s remained.

**Options.** A critical path over the whole graph is still too dear. But each task already has its
depth on a strand, and the strand its length. So the chains of the 64 oldest running units, and of
the oldest unsettled task, are each priced in constant time: links left, times the mean time of the
next few. If the slowest outlasts the rest of the work by a quarter, it is reported as a forecast,
and the time left is the chain's. That script then read 21 s left at 5.5 s, and 16 s at 11 s.

**That price was wrong for member-major runs.** One with 3 minutes to go said 7 hours. A chain that
sums up the whole run hangs on the first member's strand, so while that member ran, every quick
addition was priced as a model step: the error is the number of slots. With 60 members of 40 steps on 8
slots it read 128 s when 14.8 s remained. The constant-time price is now only a filter. A chain that it
would put past the rest of the work is walked, for at most 20,000 links in all, and what lies beyond is
priced as the cheaper of the last links walked and the strand's newest task. It then read 18.3 s.
A second error had the same look: after one long set-up task, the slots were assumed to stay as empty
as lately (77 s for 14.9). They now count as at least as full as they are.

**The window.** The same accumulator ends up filling any window, and the advice was to raise it. A
chain whose every link reads a task called since the link before sums up the whole run, so it is now
blamed at once. A member's chain reads only its own state, and leaves the blame with the window.

**Other wrong figures.** A kind of task that had never run counted at the scheduler's 100 s
placeholder. Counting it at the mean of the others gave 1 min 54 s where 10 s remained, so it now
counts for nothing, and the time is marked as a lower bound.

## Why a line waits

**Problem.** Every wait had one remedy, which blamed printing, and printing no longer waits. The
closing summary gave no remedy at all. The advice for a `try` around a call was to put it around the
sync, and line by line that script dies at the call.

**Options.** Each of some twenty places that wait could report its reason, and a new one would be
forgotten. Instead the thread that waits reads its own stack, at a line's 1st, 2nd, 4th... repeat, and
the master says which lines cost a quarter of the slots' time. So a line that does not wait, or whose
waits cost nothing, cannot be blamed. A function outside the lifting table and an exhausted allowance
look alike on the stack. They have the same remedy, so they are not told apart.

**Checked** by ten loops that wait, each named once at its line, and by each advised change, run with
tasks that cannot finish until the loop has ended (`tests/failing/test_advice.py`).
