# One set of job rules over two stores

**Problem.** The ledger must behave the same in SQLite and in etcd, under retries through any head.

**Choice.** A store offers three calls: read some keys, scan a span, and write if some keys have given
values. `records/jobs.py` is written once on top, and one test suite runs over SQLite, Tessel's own
etcd and a site's etcd.

**Opening a job takes two round trips.** A token alone makes a retry harmless, but not a late copy: a
paused head could wake and apply an old `--fresh` open, which would discard a later run's work. So the
client first reads the name's latest claim, and the open is conditional on it. A claim never repeats.

**etcd is reached through its JSON gateway, with aiohttp.** No gRPC client was measured against it. The
gateway has the membership and maintenance calls as well, and takes the same `ssl` contexts as the rest.
It costs base64 and CPU in etcd: at 2,400 appends a second each member used about 2.5 cores, and each
head 0.6 of one. If that ever limits a cluster, the next step is several jobs' appends in one transaction.

| One writer, p50 / p99 | 200 B | 16 kB |
| --- | --- | --- |
| SQLite, in a thread, synced | 0.39 / 0.80 ms | 0.38 / 1.06 ms |
| Three members of etcd 3.4.23, TLS | 2.7 / 4.4 ms | 4.4 / 6.7 ms |

A trial of `GOMAXPROCS` 2 and 4 for etcd is void: the machine's load rose from 15 to 70 during it, and
the stand-in nodes, 400 to a process, kept losing their connections.

**Asking again.** At first the client never asked a head that still owed it an answer. When etcd's
leader died, the other heads had passed the append to it, and etcd drops such a request silently until
its own timeout. Over 12 kills, the longest stall was 4.1 s, and 3.5 s or more in seven of them. With the
same heads asked again after a growing wait it was 1.9 s, which is the election. That run's first wait
was 0.2 s; it is now 0.3 s, so that a busy etcd gets fewer copies.

**A full etcd.** At its quota etcd refuses every write that puts a key, which includes the tombstone
that would free space. So heads hold back appends at three quarters of the quota and let deletions
through. The first version could then stay "full" after a discard. etcd seems to count freed pages as
in use until some later write; with a short lease granted now and then, the test passes.

**Members are not records.** Each node connects to every head, and a master takes the union of their
lists, sent as changes. With 800 stand-in nodes and 30 jobs, a head used 5% of a core, or 12% with TLS.
A new head's list can only add nodes for its first seconds, or its restart would look like 800 deaths.

## The heads under load

On one shared 32-core machine, over loopback, with etcd 3.4.23 and TLS for three heads. The 800 nodes
and 30 masters were stand-ins that use the real client, and a node left and rejoined every second.

| | One head | Three heads |
| --- | --- | --- |
| A 200 B ledger append, p50 / p99 | 0.4 / 0.8 ms | 2.7 / 4.4 ms |
| A head's share of one core, 800 nodes and 30 idle jobs | 5% | 12%, and etcd 3% |
| The same, with about 550 appends of 4 kB a second in all | 21% | 25%, and etcd 85% |
| The same, with every job appending without pause | 94% | 60%, and etcd 250% (2,400 a second) |
