# First copies on local disks, second ones on the shared file system

**The problem.** Under Slurm a node's whole folder was on the shared file system, so that the next allocation
could take it over. Each output was written there twice, and so was every reader's copy and every file of
a running task. An allocation can end with no warning, so copying out at the end is no answer.

| Option | Why, or why not |
| --- | --- |
| The master knows which copies last | Every rule in `core/copies.py` that counts to two would need a second count, and the ledger's readers too. |
| Everything local, copied out before each sync | No hooks at all, but three writes, and the shared one starts last. |
| The writer writes both, and has no partner | Halves the network's load, but a dead machine's outputs would be out of reach until its node restarts. |
| What a node makes or reads is local; what it keeps for another is shared | Chosen. |

A pack has one writer, and every other holder became one through `Keep` or `Hold`. So of any two holders one
is on the shared file system, whatever repair, draining and shedding have done, and the master is unchanged.
The local folder is emptied at each start, like `work/`: it needs no sync, no format and no check for age.

**The catch** is a node that fetched an extent to read it, and is then asked to hold it. It has the bytes, so
it would answer at once with a local copy. It now copies them out first, checksum included, and leaves the
local bytes, since a worker may have their path. For the same reason a full local disk sends *new* extents to
the shared folder and evicts nothing.

**Figures.** Four nodes, with their data on an ext4 image; 240 tasks with 296 MB of outputs. Bytes written to
the image, in two runs each: 600 and 601 MB with `--local none`, and 302 MB twice with a local disk.

One job of 1,200 tasks had every member killed and its local disks wiped 14 times, in up to half of them just
after losing one node. No task from before the last barrier ran again, and the answer was the sequential one.
`tests/cluster/test_slurm.py` does the same across three real allocations, one of them a requeue.

**What it does not save.** A third copy, after two minutes, and the copy that a resume restores are shared
too, so a long-lived output is there twice, where it was three times. Making those local needs the first option.

**A wrong guess.** The first rule kept half of the local *disk* free, which on a disk that others had
half filled sent everything to the shared folder. It is now half of the room that the job found.
