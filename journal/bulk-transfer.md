# Moving large values

Chunks no longer travel through the event loop: see [carriers](carriers.md). The routes below still hold.

## TLS

**The problem.** With TLS, 13 MB outputs reached 38% of the disk's rate. Each node's event loop was
full, and `perf` gave only 22% of it to encryption. The rest was copying and page faults.

**Options.** CPU seconds to move 1,000 MiB between two processes, with no Tessel code:

| Way | Sender | Receiver |
| --- | --- | --- |
| uvloop, no TLS | 0.47 | 0.28 |
| uvloop with TLS, writes of 1 MiB | 2.45 | 1.05 |
| uvloop with TLS, writes of 256 KiB, read into one buffer | 1.04 | 0.94 |
| A blocking `SSLSocket`, as a thread or a helper process would use | 1.07 | 1.17 |

I had expected to need threads or a process for bulk data. They cost no less for each byte than the
loop does with small writes, so neither was built. Python's `ssl` also takes the interpreter's lock
for each 16 KiB record. Kernel TLS is not in Python 3.11, and encrypting chunks ourselves would have
been a home-made protocol.

**What was done**, with `outputs-objects-tls --size 100` on a busy machine, one run each:

| Change | MB/s |
| --- | --- |
| None | 437 |
| Only keep glibc from returning buffers (`mallopt`) | 491 |
| Only write 256 KiB slices, and only while the peer keeps up | 704 |
| Both | 884 |

On an idle machine that was 50, 60 and 58% of the disk's rate. Three more changes, measured together,
gave 64, 77 and 76%:

- **Pacing.** Up to 64 extents shared a connection evenly, so all ended together and their syncs
  came after the last byte. Each source now has six chunks open, shortest extent first.
- **Early syncs.** A partner syncs each large extent as it ends.
- **Writes on a thread.** `pwrite` took 10 to 70% of a receiving node's time. It is slowest when the
  virtual machine touches memory for the first time, which is also most of `hot-version`'s 30 GB.

One sitting in which the host took the processors away for up to 28 s a run showed no difference
between the two stages (365 to 707 against 306 to 730 MB/s).

## Broadcast

Relays did forward while receiving, but the binary tree had three faults at 800 nodes. A relay sent
two copies. Readers gave up on a stalled relay after 3 s, while a relay needs 6 s to find that its
own source is silent, so whole subtrees turned to the holders. And placing a task looked at every
node that had read its input.

| Shape | Copies that a node sends | Hops to 800 nodes | Outcome |
| --- | --- | --- | --- |
| Binary tree | 2 | 9 | Replaced |
| A chain from each holder | 1 | 400 | Not built: every stall reaches all later nodes |
| Two interleaved trees | 1 | About 10 | Not built: all readers must be known first |
| Each chunk from the least busy of two relays | Varies | | Not built: no bound, and a slow relay still holds up the window |
| **Four lanes, five to a sender** | 1.25 | Under 30 | Chosen |

`python -m bench.relay_model` runs the real routes and transfers on a modelled network, with 2 GB
and 800 nodes. Times are multiples of one copy:

| Case | Binary tree | Lanes |
| --- | --- | --- |
| Limited by the network | 2.01 | 1.29 |
| Limited by one core a node | 3.01 | 2.29 |
| The first relay goes silent | 5.32 | 2.85 |

Real processes agreed: 40 nodes in network namespaces on one busy machine, each limited to
200 Mbit/s by `tc`, with TLS and 250 MB. One copy took 10.2 to 11.3 s. One run each, in seconds:

| Case | Binary tree | Lanes |
| --- | --- | --- |
| A task's output | 20.9 | 13.4 |
| The same, and the busiest relay is frozen after 3 s | 96.9 | 19.9 |
| A value from `put` | | 13.7 |
| The same, and the busiest relay is killed | | 15.7 |

A slow relay still holds back the nodes below it. Nothing routes around one.

## Readers on one machine

- **Values from the script** were copied to each node, also on the script's own machine. Such a node
  now reads the master's file. A hard link was rejected: it fails between file systems, and damage
  to a node's folder would reach the only copy. With this and the changes to TLS's second stage,
  `broadcast` went from 3.1 s to 2.2 s, and a worker spends 94% of its time in NumPy's sum.
- **Each worker hashed a huge input** before its first use. Now one does, and stamps the file for
  the others for 5 s. Trusting the node's hash of the arriving bytes would have saved that pass too,
  but nothing would then have read what the disk holds.
