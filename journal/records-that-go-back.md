# Noticing records that went back in time

**The problem.** A lone head that is put back from a copy has a shorter ledger, and a resume runs done
tasks again: five of ten random draws came out anew, with exit 0. Nodes keep a *mark*, the longest
ledger that they have obeyed, but they heard the length only with a `Free`, and that job freed nothing.
Worse, the resumed master takes the packs that its ledger lacks for garbage, and erases them, so that
restoring the right records afterwards no longer helps. The simulator's first complaint, once it had
this fault, was not the rerun but "the last copy of a done output was erased".

The mark also failed the other way. It had no checksum, and one flipped bit turned epoch 1 into 9, which
stopped the job and each resume.

**Options.** The first three were rejected on paper.

1. *Nodes sync the position before the script sees a value.* No window at all, but each `sync` would
   wait for one more round trip and one more disk flush.
2. *Tell all nodes at each tick.* 8,000 messages a second from each master on 800 nodes.
3. *Tell any two nodes.* That detects the loss, but a holder that was not told can attach first and
   have its packs erased.
4. *Tell the holders of what each append records*, before the script hears of it, and sync the mark
   within a second. Chosen. It is at most two small messages a unit, and none where a `Free` goes anyway.

What is left is a window of a second: all the holders of the lost entries must lose power within it,
or be down or wiped at the resume, as well as the head going back. A holder that returns later still
stops the job.

**A length is not enough.** My first plan only sent the length more often. But a run that is about to be
refused can append its notes first, and so can one that starts before a witness connects. After a
few tries the ledger is long enough again. So a position has a digest of all entries up to it, and the
master keeps one for each length, 8 bytes an entry. A resumed master also appends and dispatches nothing
until all listed nodes but one have attached, or 10 s have passed. Otherwise its stray entries would get into
marks, and those would refuse the *right* records when they came back.

**One node's word.** I considered asking for two nodes to agree before stopping. With two witnesses an
entry, one of them down would then hide the loss. With a checksum a mark is either true or ignored, so one
is enough. All flips of one bit are tested. Marks from 0.2.0 have no checksum, and are believed as they were.

**Why the simulator missed both.** Its heads never lost anything. It damaged only bytes that had been
synced, and marks never were.
