# A master connects to the nodes that it needs

**The problem.** Each master kept a session with every node. One script of thirty, on 400 modelled nodes, used 26% of a core. With sessions only to its grant and their partners
on the ring, it had 97 of them, and used 21%. The nodes are spared three quarters of their sessions too.

**What the prototype got wrong.** Much of the master takes "all that are connected" for "all that there are". These were found by reading each use of that, and the first four have tests in
`tests/simulator/test_sessions.py`.

| With only a few sessions | It would have |
| --- | --- |
| Those nodes were unfit for the job | Stopped, though others were fit |
| They had another kind of processor than the script's | Settled for that kind, and so perhaps for other floats |
| They were out of reach, and the heads granted no others | Waited for ever |
| They were too small for a task | Waited, unless the larger nodes were of an unusual size |
| A value was lost, and a caretaker had copied it elsewhere while the master was paused | Made it again |
| They had no room | Stopped for full disks |

**Options.** One rule for each case, such as "also connect to nodes of an unusual size", needs a new rule for each new use. Real machines of one type also differ by a few pages of memory,
so that rule would often have connected to all. Instead any such trouble *widens* the job for good: it connects to every node, and is from then on the master that the other tests know.
The cost is that a cluster with one unfit node, or of mixed processors, saves nothing. A resumed job starts wide, since its packs may be anywhere.

A node that was chosen a moment ago is not reported to the heads as out of reach for 10 s. The prototype allowed 3 s, which hundreds of handshakes can outlast, and the grant would then have moved back and forth.
