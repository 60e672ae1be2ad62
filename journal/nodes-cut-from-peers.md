# Probing a node that has lost its peers

**The problem.** One node in six could reach the master and not the other nodes. The job fell to 2% of
its pace, with waits of 31 s. Cutting the same node off wholly left 93%. A unit there took about 16 s
to fail: a timeout for its mirror, and two for repairs. The node's bench, of at most 8 s, was over by
then, so it always had a unit, and the job always waited for that one. Its neighbours also tried it as a
partner again every 30 s, and as a source and a target of repair at any time.

**Options.**

- *A longer bench.* Each expiry still costs the job one stall, and a node that has recovered idles. Not built.
- *A table of broken links.* It would also deal with a cluster that splits in halves, but placement and
  repair would have to route by pairs. Not built.
- *Suspects.* Chosen. Both ends of a failed mirror, and a reader that could not fetch, get no work until
  a probe succeeds. Nobody has to decide which end is at fault: the innocent one is back after a round trip.

A probe asks three peers to connect back, since a mirror of a large value needs both directions, and carries
16 kB, since some networks lose only full packets. When it fails while other nodes are sound, units whose
only copy is on that node run again at once. If there are no two sound nodes they are kept, because the
peers may be the ones that died, and a result can be 20 minutes of work.

| Six nodes in network namespaces, one cut for 60 s | Pace in the last 40 s | Longest wait |
| --- | --- | --- |
| 0.2.0 | 2% | 31 s |
| With probes, two runs | 81%, 82% | 6 s, 11 s |

**Groups that are cut from each other.** A peer of its own group cleared every suspect, so two racks hung for as long as their cut lasted, with no notice.

| Option | Verdict |
| --- | --- |
| A suspect must reach most of its peers | Two equal racks both lose, and a sample of 800 nodes clears some of each side. Not built. |
| Every node probes both ends of a broken link | 1,600 TLS handshakes at two nodes. Not built. |
| **Up to 16 nodes do, and the end that more of them reach carries on** | Chosen. All others must then reach that side. |

The first form chose its side in 25 s, and then still did only 53 tasks in 170 s of the simulator. Each value that only the other side held was waited for,
60 s at a time. Such a node is now waited for once, as a dead one is.

**Why the simulator missed it.** Its cuts lasted 15 s at most, and it asked for progress only after all
faults had ended. Now a cut lasts 60 s, and something must get done in each 20 s of it.

With eight real nodes in two racks, the longest wait was 89 s, and the job then ran at 96% of its pace (one run, on a busy machine).

**Why a cut stalls a job for more than 60 s.** A model-run tester saw 85 to 117 s, and suspected busy cores. The simulator, which has no load,
gives the same. These are seconds after the cut, for eight nodes and three seeds:

| Groups | Last node judged | Last wait begins | The job goes on |
| --- | --- | --- | --- |
| Two | 24 | 23 to 30 | 84 to 90 |
| Four | 30 to 42 | 41 to 66 | 91 to 109 |

The 60 s begin only once a holder is judged to be cut off, and one of its values is needed. To judge takes several timeouts of about 6 s
in a row: the transfer, the link's probe, the vote, and the loser's probe. With more groups, links are judged one at a time.

Counting from the first failure would run done tasks again sooner, and stop more jobs whose tasks vary. So the wait stays, and the manual
gives the whole time.
