# A record that arrives late

The heads now also record who has left; see [Commits never starve](commits-never-starve.md).

**The problem.** A master that was paused for 11 s woke and recorded 267 tasks whose holders had lost
their disks in turn meanwhile. Caretakers repair only what the ledger has, so between "stored" and
"recorded" nobody looks after an output unless the master runs. Killing the head, so that a batch stays
in the master's hand, reproduces it every time (`tests/promises/test_late_records.py`).

| Option | Verdict |
| --- | --- |
| Hang up on the nodes after a stall of 6 s | Built first. It rests on a clock, and misses a batch that is already formed. |
| Ask the holders again after each append | Exact, but it adds a round trip to every sync, and a message to each of 800 nodes for each batch. |
| Have caretakers copy what is not in the ledger | A restarted node knows no checksums, so it can't say what it has. |
| Have the head check the holders against its list of nodes | A refusal isn't final: another head may accept a copy of the request. |
| Count departures in the records, and make each append conditional on the count | Chosen. |

A head raises the count when a node's connection closes, and when it starts itself, before it passes on
another append. The count only rises, so a refusal is final, and the master can take the batch back. It
then pings its nodes, and each unit is recorded once two of its own holders have answered, so a silent
node holds up only its own units. Without faults the cost is one more comparison in the transaction,
and one refusal 4 s after a head starts.

Two holders that go silent within the 6 s that it takes to notice the first still lose data, as they
would a moment after the record. So would two that die while the master and every head are down.

**What the simulator had excused.** It allowed a unit to be recorded with one copy, or none, if a fault
had taken the others. That was this bug. It now allows only losses that the heads could not yet know of,
and with the condition taken out it complains. A stored unit that lost a holder used to be recorded at
once; it now waits for its repair.
