# The graph is columns in memory-mapped files

**The problem.** Three things pull apart. A window must see 3 million member-major tasks, or the
cluster idles. A done task must leave it at once. And lineage must be able to run any done task
again. A script that holds 3 million futures also pins 3 million versions that are not in the window.

**Options.**

1. *Chunks of `array` columns, freed when all their tasks are done, and a spool file for lineage.*
   Not built. One slow task or held future pins its chunk, so it needs compaction; every access needs
   a chunk lookup; and lineage needs a second representation and code to load from it.
2. *Flat columns indexed by task and version number, in mapped temporary files.* Chosen. A row is
   never removed. Reviving a task is setting its state. When the mapped pages pass a quarter of the
   window, `MADV_DONTNEED` hands them all back and the ones in use fault in again. Resume loads the
   ledger into the same columns and compares in place.

The price is about 200 bytes of temporary disk a task, and page faults. With `TMPDIR` on tmpfs that is
memory after all, which the docs say. Space is allocated before it is mapped, because a write to a
hole on a full disk is a SIGBUS and not an error.

**Per-task loops were the next cost.** The master alone, fed 600-call batches by instant nodes, took
9.8 µs for an independent task. Units are nearly always runs of consecutive tasks, so submit, plan,
record and finish now work on slices of columns: about 7 µs, and a chain link went from 9.2 to between
5.7 and 7.6 (a busy machine; repeated runs differ by a third). Step-major chains, whose units are not
runs, did not gain: 8.8 before, 9.8 to 12 after. NumPy would vectorise those too, but costs the master
100 ms of start-up, and more than it saves on the one-task batches that decide latency.

**A wrong guess.** The script's sender thread woke every 0.5 ms, to keep latency low. In a burst that
cut batches to a few dozen calls and passed the GIL back and forth: 64,000 calls/s, with 0.41 of a core
in the kernel. Waiting 5 ms more when it finds a burst in progress gave 92,000, and 0.19.
