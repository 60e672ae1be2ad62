# Carriers: large extents leave the event loop

**The problem.** Chunks travelled in MessagePack frames through each node's loop, with seven copies a hop. One node
received 1.1 GB/s from another, and 0.56 with TLS, on one core. A 25 Gbit/s link is 3.1 GB/s. [An earlier
entry](bulk-transfer.md) found that helpers cost no less for each byte, and missed that they can use more cores.

**The roofline**, from a spike with no Tessel code: 13 MB extents, loopback, new files on tmpfs, one hash.

| Way | GB/s, 1 stream | 4 streams | CPU s/GB, out + in |
| --- | --- | --- | --- |
| `sendfile` and `recv_into`, threads | 0.82 | 2.5 | 0.3 + 1.5 |
| `splice`, then a hash | 0.77 | 1.7 | 0.4 + 1.6 |
| `ssl`, threads | 0.58 | 0.75 | 1.0 + 3.2 |
| `ssl`, processes | 0.58 | 2.0 | 1.1 + 1.8 |
| OpenSSL from C, threads | 0.61 | 2.0 | 1.0 + 1.9 |

New pages cost 0.8 s/GB of that, and a hash 0.025. So: Python, in processes.

## Choices

| Question | Chosen | Not built |
| --- | --- | --- |
| Who decides what is served | The node, as before. A `Read` is answered with a signed *offer*, which carriers redeem. | Carriers that ask their node: a relay's waits would each hold a connection. |
| Ports | The member's own. A first byte marks a carrier, and the socket is passed on before TLS. | A port for each carrier: firewalls and `--port` know one. |
| Starting | A thread of the member at first; processes after 64 MiB, one more only when all are busy. | Always a process: 130 ms at each end before a short script's first value. Always threads: a busy loop makes each TLS record wait 5 ms for the lock. |
| Connections | Made for a transfer, six a source at most, and reused for 2 s. | Lasting ones: up to 800 x 6 a node, and stuck on the carrier that first got them. |
| The target file | The node opens it, admits its bytes, and lends the descriptor. | A path: a late writer could reach the file of a later fetch. |
| Silence | Six seconds without a byte. | Cancelling when the main connection fails: a second path for the same result. |

## Measured

`bench.transfer`, medians of three, beside the spike's four streams in the same minutes:

| Load on 32 cores | | Carriers, GB/s | CPU s/GB | Spike, GB/s | CPU s/GB |
| --- | --- | --- | --- | --- | --- |
| 30 | Plain | 3.3 | 0.7 + 1.8 | 1.7 | 0.35 + 1.9 |
| 30 | TLS | 2.2 | 1.6 + 2.3 | 1.1 | 1.1 + 2.3 |

Carriers are ahead because they run six streams, not because a stream is faster. The aims for CPU time, 2 and 3 s/GB,
are missed, and the spike missed them too in this sitting. Overwriting dead files would save most of the 0.8 s/GB
for new pages, but a worker may still have one mapped.

| A 13 MB array, from its producer to a reader on a third node (read from the code) | Before | Now |
| --- | --- | --- |
| Copies | 15 | 5: the producer's write, and a receive and a write at each of two hops |
| Hashes | 4 | 4 |

The hashes stay. Each guards something else (the source, two wires, the reader's disk), and together they are 2% of the CPU time.

## What failed

- **Whole extents for everyone.** The first reader of a hot value then passed nothing on until it had 16 MiB, and a
  modelled broadcast on one core went from 2.25 copies' time to 3.14. Readers of a hot value take chunks of 1 MiB.
- **Chunks for every reader.** An offer, an order and a second pass for the hash make that 1.15 GB/s at 4.9 s/GB, which is
  more CPU time than frames took. So a value with up to four readers goes whole, and chunks are hashed eight at a time.
- **Relaying 4 MiB at a time** in a 2 GB broadcast to 200 modelled nodes: 1.38 copies' time against 1.28, and 4.43 against 2.29
  on one core. With 8 real nodes it took 3.8 to 4.5 s, against 4.4 to 4.8 for 0.2.0. Left out. Relayed values therefore gain
  little from carriers. A carrier that serves a file while it grows would mend that.
