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

## What an idle session costs

**The problem.** Thirty masters on 490 real nodes took 16 to 21% of a core each, against a target of 15%. All thirty reported the first death, so all had widened, or had been granted most nodes
in the first seconds. Borrowing widens too. Keeping a job narrow is thus luck, and an idle session has to be cheap.

`python -m bench.tours --nodes 490 --members 1200 --years 6 --seconds 12 --rivals 29 --rivals-at 4` has one job that starts alone, connects to all, and then gets a thirtieth of the slots.
In mid-run its master took 14% of a core, as the real ones did. A third of that was sending keep-alives, a fifth reading them, and a fifth looking at every host, 10 or 20 times a second.

| Percent of a core, with each change added | In mid-run | Over the job's life |
| --- | --- | --- |
| `248c519b` | 13 to 14 | 16.1 |
| One timer for all connections, on the clock's whole seconds. A master that is allowed 60 s of silence sends every 11 s. Looks at all hosts are spaced by their number | 7 to 8 | 12.3 |
| Events gather for up to 60 ms where it was 25, and still for no more than a 200th of a unit | 5.5, beside 6.5 without | 10.5 |

These are single runs on a busy machine, and the first row's three changes were not timed apart. The modelled nodes share one clock, so their keep-alives arrive closer together than real ones will.
A job that stayed narrow took 5.5% where a wide one took 6.5. So hanging up on idle nodes would gain one point, and was not built: a node that leaves sets off repair, notices and new partners.

**No gain.** Letting events gather during the drain too, while tours are under way, left the master of 100 nodes at 56 µs a call.
The main job's master, in `bench.tours --members 14400`, took 58 to 62 µs a call in four runs, and 59 to 66 in three with a death every 20 s, at loads of 70 to 90 on 32 cores.
The target is 60. Its profile is flat: decoding messages takes 6%, and no function of its own over 3%.
