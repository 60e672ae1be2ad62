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
