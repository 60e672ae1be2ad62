# The ledger says what is live, and the nodes say where

**The problem.** Repair has to go on while a job has no master, cost little for each death, and
never trust a disk that comes back old, empty or corrupt.

**Options.**

1. *The heads keep each pack's holders and length, and repair whole packs.* This was the starting
   design, and was not built. It makes two sources of truth, with a race between sealing and
   extending. A head can't tell a freed extent from a lost one without the ledger, so it would copy
   damage as faithfully as data. And it is a second repair logic beside the master's.
2. *A head starts a master that takes the job over.* It would fence a script that was only paused.
3. *Holders are discovered, not recorded.* Chosen. The ledger has each live extent's place and
   checksum. A node that connects lists its packs, and counts as a holder once it has checked them.
   One order, `Hold`, checks, catches up and copies. Adding a copy is always safe, so the *caretaker*
   that heads run is the master's own `Copies` class over a ledger that it only reads.

The cost is that a death means a message with every live extent of the dead node's packs, about
1/400 of the job's, and that a restarted node reads its whole disk before it counts.

**Freeing.** A pack is a sparse log, plus a file for each extent of 1 MiB or more. Dead pages are
punched out. Segments that are deleted when wholly dead were rejected on paper: one long-lived 80 kB
state would pin 4 MB. A file for each version was rejected because each needs its own sync.

**Values from the script** are not replicated at all. They sit on the master's disk, which nodes read
like any peer's. If the master is lost the script runs again and supplies them again, and a resumed
run never uploads one whose readers are all skipped.

**What was wrong.**

- A returning node's copy was erased as surplus when three others were "complete", meaning that they
  had all that any reachable node had. Three copies that all lacked an extent were complete. The
  simulator found it in one seed of 8,000. Surplus now needs three copies that lack nothing.
- The ledger first named each pack's two original holders, so that a resume would know whom to wait
  for. When both came back damaged and the third copy's node was down, a done task ran again at once.
  It now names every node that the job has met.
- A caretaker that overlapped a live master made copies that the master never freed. Nodes now refuse
  a caretaker while the job has a master.
- Repair always read from the first holder, a ring neighbour that has all of the dead node's packs.
  With 4.5 TB a node that is 25 minutes, and the policy simulator gave 43 losses a day. Reading from
  the least busy holder spreads repair over the third copies: one in 17 days.

**Space.** Nodes first reported "low on space" ten times a second. Producers filled 48 MB disks between
two reports, and the oldest task then couldn't write its few bytes. The master now adds up what is
live and what the tasks in flight are likely to write, and acts before any node has to say so.

The sum was not enough on three nodes: two could fill while the third had room, and then nothing could
be mirrored. That failed once on real processes and would not repeat, but a simulated copy of the case
got stuck in 92 seeds of 200. Keeping room on two nodes brought that to 4, all with a slow node and a
task whose inputs and outputs take a whole reserve; the job then stops, resumably. Third copies looked
guilty, but withholding them changed none of the four.

A wider version of that case, with three shapes of job and every write held to the disk's size, got
stuck in 16 seeds of 400. Readers' copies were the suspect, but in all 16 the disks were full of
*holders'* copies: a third copy started whenever a node was not yet low, whatever the pack's size.
Giving up readers' and third copies after a failed write left 1 in 1,000, where two nodes had filled
before any output's size was known. Now a third copy must fit outside the reserve, and a full node's
packs get one so that it can drop its own, which moves them: 0 of 1,500.
