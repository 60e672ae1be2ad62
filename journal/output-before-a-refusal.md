# Wrong values before an error

**The problem.** Of 147 refused cases that were run, 39 printed something that the oracle does not, and then stopped.
Nearly all used a stale copy. The log of copies knew that as the reports came in, but the error waited for a sync that
healed something, or for the end.

**What was done.** The log notes the time of the first stale use, and no output from then on is shown. Output is
already held until earlier tasks have reported, so nothing more waits. Every sync raises a fault that is known.
That left seven cases that printed a wrong value first, and an eighth that did so now and then under load.

**The eighth was a race.** A call is sent to the master, and then entered in the log. If the script's thread loses the
processor between the two, the task can settle first, and its output was judged by a log that lacked the call. A pause of
0.3 s at that point shows it every time. Logging first would leave a call in the log that an interrupt kept from being sent.

**Withholding.** So output now has a second limit, the time from which it *may* be wrong (`script/doubts.py`). Bytes past
it wait, and are shown or dropped once that is known. Events, such as log records, keep their turn, since syncs rely on it.

| Cases | Why the fault was known too late | Now |
| --- | --- | --- |
| The race | See above | If every task has settled while a call is being made, the newest output waits. |
| 2 with accumulators | Additions are applied later, by a task of their own | Output waits for the replay if the accumulator holds a copy. |
| A method that prints | The same | It also waits if the replay may run the user's code. |
| A cache | The objection muted only later tasks | Whatever follows an objection waits. |
| A masked array changed after its sync; a draw after a task's seed | Only a call, a sync or the end looked | Once a sync has left two copies, or a task may seed, each write to `sys.stdout` looks first. |
| A replaced method | The trap gave out the class's method without waiting | It waits if any task's code assigns to that name, and the result is right. |

| Not chosen | Why |
| --- | --- |
| Submit the replay as soon as output waits for it | Replays would depend on timing, and a resumed run must submit the same ones. |
| Hold the script's prints until its next call or sync | A script that goes on to an hour of its own work would be silent, and a crash would lose its lines. |

**What is left.** A replay may be far off, so output waits at most 5 s, and not at all when a child program needs the
descriptor. Looks before a write get a tenth of the script's time, and miss what compiled code prints. Text for a
redirected `sys.stdout` is not withheld. In each of these the run still stops with its error.
[Since then](bugs/waiting-refusal-was-dropped.md), the time limit has gone, and programs and redirected text wait too.
