# Keeping thirty long ledgers in etcd

**The problem.** Thirty jobs of 3 million tasks must fit in etcd, and a head must return in good time
with them. The estimate was 50 bytes a task. Nobody had measured it.

**The method.** Two ledgers were taken from real runs of an ensemble with a history file and an
accumulator: one of units of one task, and one of bundles. They were repeated with new checksums and
numbers in the millions, and appended through three real heads (etcd 3.4.23, TLS). The first had an
entry for each unit, as when tasks take 10 s or more and the window is full. The machine had 32 cores
and a load of about 30, so times are rough.

| | Tasks | In etcd | A task | One head returns | After a loss of power: jobs go on, all heads are back |
| --- | --- | --- | --- | --- | --- |
| Before, one task a unit | 240,000 | 117 MB | 486 B | 26 s | 26 s, 60 s |
| Before, bundles | 9 million | 725 MB | 80 B | 18 s | 21 s, 43 s |
| After, one task a unit | 240,000 | 18 MB | 77 B | 9 s | 4 s, 13 s |
| After, bundles | 90 million | 3.7 GB | 41 B | 36 s | 11 s, 65 s |
| After, bundles | 220 million | 9.0 GB | 41 B | 97 s | 29 s, 176 s |

So 90 million long tasks would have taken 44 GB, against a limit of 6 GiB, and hours to check. Most of
that was the key: an entry itself is 166 B. With 9 GB, a head that had returned used 150 MB of memory
and its etcd 190 MB, apart from the page cache.

| Option | Result |
| --- | --- |
| Append less often | Not built. It saves keys only by delaying commits, and bundles alone would pass the limit. |
| Snapshots that drop freed extents | Not built. Fingerprints and checksums must stay, for resume and lineage, and a second format would have to be read for ever. |
| **Volumes** | The appender compresses each 256 kB that has landed, and one conditional write swaps it for its entries. Readers get the same entries back, so the master did not change. |

| Compressor | One task a unit | Bundles | Speed |
| --- | --- | --- | --- |
| **zlib, level 1** | 68 B | 41 B | 90 MB/s |
| zlib, level 6 | 64 B | 41 B | 19 MB/s |
| zstd, level 3 | 58 B | 40 B | 260 MB/s |
| LZMA, preset 0 | 48 B | 29 B | 20 MB/s |

LZMA is left out of some builds of Python, and zstd was not worth a dependency. At 68 to 77 B the
worst case is 6 to 7 GB, so the quota went from 8 to 16 GiB. That is twice what etcd advises. It held
at 9 GB, in about 70,000 keys; nothing larger was tried.

**The audit.** It took 20 s for 0.7 GB, and jobs waited for it. But every read of a ledger checks what
it reads, so a head now serves once its other records have passed. Only a head that is to give up its
own disk waits for the rest, which reads four ledgers at once.

**A wrong guess.** The audit found a stale length by looking for the entry just past it. Once that
entry could be inside a volume, it found nothing. It now looks for any later key.

## With legs

Ledgers were read back from `bench.tours` late in a run, and folded.

| Bytes for a call | Calls in a unit | As appended | In volumes | In columns, with differences | Fingerprints and checksums alone |
| --- | --- | --- | --- | --- | --- |
| The main job on 100 nodes | 80 | 56 | **35** | 20 | 16 |
| One of thirty, with steps of 12 s | 5 | 68 | **42** | 27 | 16 |

Before tours, a step of 10 s or more was a unit of its own, at 68 to 77 B. So legs have about halved the target's ledgers, to 3.1 to 3.8 GB. Against bundles' 41 B they gain little or nothing.
Of the 35, stored versions take 17, fingerprints 9, and the numbers of tasks and tickets 8.

Columns were only estimated, and not built. They would leave 1.8 to 2.4 GB, which still does not fit below 90% of etcd's default quota with any room to spare. They need a third format of entries,
and the master's time for each call, which is at its limit.
