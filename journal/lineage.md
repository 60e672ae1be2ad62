# Skipping by epoch, and proving a re-run

**Skipping.** A resumed task may be skipped only if it read the very attempts that its inputs now
stand for. Recording each input's attempt would cost ledger space for every edge. A Merkle
fingerprint doesn't do it: a random producer that runs again has the same one. But within one epoch a
task is done once, so it is enough to know the epoch that recorded the task and the epoch that decided
each input. No input may be the later. That costs nothing in the ledger, which is 42 bytes for an
independent task and 23 for a link of a chain. [Calls by content](calls-by-content.md) keeps this test,
with ledger batches for epochs.

**Re-running.** A done task that runs again must give the recorded checksum. An output that stayed
inside its unit has none. The options:

1. *Hash every output anyway.* For a 100 MB accumulator that is 5 ms a link, against a target of 36 µs.
2. *Run the old unit again as it was.* An edited script may not have submitted all of it, and the
   watchdog may cut it elsewhere.
3. *Commit nothing while any re-run is unchecked.* Simple, but nothing is freed while a long chain is
   remade, so it can fill the disks.
4. *Revive the readers of each unchecked output too, and hold back only that group.* Chosen. When all
   have run, every checksum that the ledger has downstream of the unchecked value has matched.

A lost extent stays live in the ledger until its replacement is done. Otherwise a job that stops on an
irreproducible task would tell the returning node to erase the only copy.

**A fault that was first excused.** If the master died between the commits of a group's members, the
later ones looked older than their input on resume, and ran again with all that followed them. The
simulator flagged it (seed 8999), and it was taken for mere waste, so the checker was taught to allow
it. Review showed otherwise: no checksum is compared on that path, so a random task further on could
differ from what the earlier run had synced. The first member to commit now vouches for all, and the
checker is stricter than it first was. With the master killed at those moments, 5 of 300 seeds failed
before, and 0 of 1,000 after.

**Two more, from losing every disk at once.** A run on real processes hung with every disk put back in
time. A new simulated fault reproduced it in 2 seeds of 1,200: a revived task kept its other outputs,
one of those turned out to be lost too, and a member of its own group was waiting for it. A revived
task now remakes all of its outputs. That exposed the next: a reader of a remade output that the
resumed script had not yet submitted was run again as new, unchecked. It is now skipped, then revived
and checked like the rest. After both, 2,500 such seeds pass.
