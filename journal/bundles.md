# One unit for many workers

**The problem.** One script should fill 51,200 slots with tasks of a few seconds: 17,000 tasks a
second. A unit costs the master 130 to 350 µs, depending on the machine and its load, so it can
afford about 2,000 a second. The first answer was long units: 25 s of tasks in a row for one worker.

That was run for the first time at full size: 800 real nodes in 8 processes, over TLS, whose workers
were timers. A million tasks of 2 to 4 s reached **72.6%** of ideal, with the master's core full. The
middle of the run was fine. The ends were not: 51,200 first units have no estimate, so each is one
task, and the last units must shrink to one task or leave slots idle for 25 s.

| Option | Result |
| --- | --- |
| Make a unit cheaper | The profile is flat: no line over 6%, and a dozen stages. Five times was not there. |
| Tune the long units' ends | Not built. On paper it loses 20 s a run, 90% at best, and keeps 25 s of work at risk on every worker. |
| Relays, or a split master | Not built. Each needs a second kind of commit, and failures of its own. |
| **Bundles** | **87.8%** on that run, which is ideally 59 s. **94.5%** with 3 million tasks. |

A bundle is up to half a node's worth of independent pieces, planned, sent and mostly committed as
one unit. The node runs each piece like any unit, and merges those that end well. A piece with any
other news is first split off as a unit of its own, so retries, crashes, timeouts and recalls needed
no new logic. The simulator's `--bundled` runs every fault against it.

The master can't see pieces that have ended and wait for the rest, so it keeps a node about 40%
fuller. A piece waits at most as long as it ran, and at most 5 s.

**Wrong guesses.**

- *Chains shouldn't be bundled, since the wait would delay their next link.* 150,000 member-major
  chains of ten steps then reached **35%**. The window was shallow, so units were cut to one step, so
  the master fell behind, so the window stayed shallow. A unit is now filled until it holds enough
  work, by length if it can and by width if it can't: **87%**, of an ideal 88 s.
- *The script is read as fast as it writes.* Among 800 sockets it had one turn in about 250 ms, and a
  socket holds about 4,000 calls. Chains with a second reader of each step were submitted in 74 s and
  reached 67%. Reading the script between nodes' messages made that 34 s and 76%, of an ideal 70 s.

**What is left.** A member-major script can't fill a slot until it has submitted that member, so with
about as many members as slots, the submission time is added to the run: 56,000 chains of 20 steps
reached 58%, where that bound allows 69%. Tasks with more than 256 kB of input of their own are not
bundled, so that they can go to their data; they still use long units.

On 800 separate machines, with 51,200 real worker processes, the same 3 million tasks reached 94.7%,
so the timers had been a fair model. Stand-ins that run each task's code were not: they ran out of
CPU first, at about 1.3 ms a task, and with chains they spent 65% of it on TLS handshakes.

Real arithmetic was also run on 50 of those machines, and gave 262% of ideal. That row counts CPU time
against the cores that the machines were said to have, so one of the two was wrong. It is not reported.

The other figures here are single runs on a busy machine. The current figures are in [scale](../docs/scale.md).
