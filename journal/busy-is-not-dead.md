# A busy member is not a dead one

**The problem.** On 100 one-core machines with 64 workers each and 1 MB states, with no fault, 627 handshakes were broken off, nodes were taken to be cut off from each other,
and 4% of the steps ran twice. [Handshakes wait their turn](handshake-storms.md) had already capped how many a member makes at once.

**The cause.** Such a node's loop takes long turns, and a handshake was paid for in turns.

- uvloop's `sock_accept` waits for the next turn even if a caller is there, so a member accepted one connection a turn. It then waited two or three more turns, twice, to peek at a byte that had long arrived.
- The caller's 5 s ran by the clock, so its own long turns counted against the peer.

A failed connection strands a pack or returns a unit. Both ends then become suspects, and are probed with three more handshakes each.

`python -m bench.fleet.storm 16 SECONDS` has 16 members ask each other at once, with so many seconds of other work in each turn. Of 256 requests:

| | Turns of 0.1 s | 0.3 s | 0.6 s |
| --- | --- | --- | --- |
| a72bc777 | All answered in 12 s | 96 failures, and all answered in 25 s | **None answered in 60 s**; 896 failures |
| Only accepting all who wait, and peeking at once | | No failure; 13 s | No failure; 19 s |
| Only counting the 5 s as 20 beats, at most one a turn | | No failure; 15 s | No failure; 22 s |
| **Both** | No failure; 11 s | No failure; 16 s | No failure; 23 s |

Either is enough when both ends are equally slow, as here. The first helps a busy member with idle callers, and the second a busy caller, so both stay. Times differ by the machine's load.

A member now also sends its keep-alives between two reads. They went out once a turn, or after 0.1 s of CPU time, which is 6.4 s for a process that has a 64th of a core.

**Not chosen.** A longer limit would slow every fetch from a paused node, whose kernel still accepts connections. Lowering the workers' priority would help the node most,
but tasks can see that, and a script's own changes of priority must reach them.

**Not shown.** The run on 100 machines was not repeated for this entry. A member whose turns pass about a second can still fail an idle caller.

## A starved node was still lost

**The problem.** In [the run of thirty jobs](where-the-time-goes/4-terabytes-and-run-ahead-on.md), one node of 490 was lost to ten jobs and came back. Its one core had had no idle time for a minute,
and a third of it was stolen. One head of three also dropped it, as silent, so the silence was only just over the limit. The broken handshakes were a symptom.

Keep-alives went out between two reads, or after 0.1 s of the process's user time. A node is one of dozens of runnable processes on its core, and one event, such as forking a
job's workers, is mostly the kernel's time. No choice of places to send from can promise a message a second to a process that may not run for a second.

| Option | Why, or why not |
| --- | --- |
| A longer limit | It slows the notice of every death |
| A thread that sends | It needs the GIL, which the starved thread holds, and cannot share a TLS stream |
| A higher priority for the node | Only root may have one |
| Wait for as long as the peer's kernel acknowledges | A paused node's kernel does too, for ever |
| The node asks for more time when it is starved | A starved node that then dies is noticed late |
| **The last two together** | Only a node that is starved and is then paused is noticed late |

A member reads from `schedstat` how long it has waited for a core, which a pause does not count towards. If that is over half of its time, it asks for as long as half a second of CPU would take it,
or four times its latest silence, up to a minute. With a tenth of a core or more that is no more than the usual limit. The timer for keep-alives inside long work went from 0.1 to 0.02 s of CPU.

`python -m bench.crowd --slots 64 --memory 3072 --peers 60 --members 900 --spinners 150 --limit 60` has ten jobs on three nodes, of which one shares a core with 150 spinning processes.

| | Times that it was taken for dead |
| --- | --- |
| `248c519b`, with 60 spinners and 200 peers | 0 |
| `248c519b`, in four runs | 4, 6, 1 and 6 |
| With patience, in four runs | None |

Keeping so slow a node did not hold the jobs up. The last run of each went on to the end, with every answer right: in 207 s before, and 116 s after. The machine had a load of about 160, and the later code had other changes too.

With the network taken down under a connection, in a namespace, three runs each noticed after 4.8 to 5.1 s with no patience, and 4.8 to 5.4 s with 40 s of it. The limits are 4.5 and 5.5 for both.

**Not mended.** A new connection to so slow a node can still time out. The node then becomes a suspect, and gets no work until a probe passes, which is the relief that it needs.
Starvation that goes from none to total within one beat gives no chance to ask.
