# Bounds in bytes

## Synced values

Forty 13 MB arrays, synced and dropped, hold 1,027 MB on the nodes, because a resumed script will ask for them again.
A long enough loop filled any store, and stopped.

1. *Free them when they are dropped, or past a fixed allowance.* Not built. A resume would run done tasks again on a
   cluster with empty disks, and stop at each unseeded random one. That breaks a promise to save room that nobody needs.
2. *Move them to the script's disk.* Not built: a smaller disk, and one copy.
3. *Free the older half when they take half of the stores and space is tight.* Chosen (`core/synced.py`). The forty arrays
   still stay on a large disk. 60 values of 2 MB pass through stores of 48 MB, twice.

At a quarter of the stores, 16 of 100 simulated runs freed some. Capacity counts at its highest, so that a neighbour who fills a
disk for a moment costs nothing. All go before a job stops for lack of room. The price: in 2 seeds of 1,200, a resumed run had to
remake a value that varies, where the old code would have crawled on in the reserve. And a script that syncs the side outputs of
a long chain one by one may remake the chain's start for each.

Half was too eager. The independent check found five simulated runs, with no edit and no data lost, that stopped on a resume
because a freed value came out differently, and all five had room to finish without freeing anything. A mark of 85% changed none of the five, so values
now go only once a write has been refused as well.

## Scratch files

A new benchmark of stepping sent 1.4 to 2.5 times its files' bytes and stored 2.1 to 2.35 times them, although fusing was
built. I had expected fusing's constants to be at fault. But a dropped scratch file was held until *every earlier* task had
settled, since one might have returned its path. In a member-major script that is the end of the job, and nothing could fuse.

1. *Prove from bytecode that a task keeps its path to itself.* Library calls defeat that.
2. *Drop at once, and rely on lineage.* A random task that returns its path only sometimes would stop a correct script.
3. *Lend the reference to the master* (`core/loans.py`). Chosen. It takes the loan once each function that uses the file has run
   without naming a path. A later exception returns the loans, and its unit runs again before it is done.

| Two members a slot, one run each | Sent | Peak MB | Seconds |
| --- | --- | --- | --- |
| 20 steps of 0.1 s | 1.40 to 0.34 | 19,578 to 2,860 | 11.8 to 6.3 |
| 10 steps of 2.5 s | 2.47 to 1.67 | 8,736 to 2,561 | 52.6 to 52.5 |

Only a folder with one version is lent. The last version of a rewritten scratch file still waits.

Two changes to fusing followed, which were not measured by themselves. Chains of large states run for up to 30 s, not 15. And a long
task's file is no longer stored for the sake of a reader that has succeeded often enough to make the loss of a second run the
smaller risk. With one member a slot, steps of 0.1, 2.5 and 15 s send 0.10, 0.27 and 1.19. Short jobs miss: the first steps of
unmeasured functions are stored whole, so six steps of 20 s send 2.1. So do members that take turns, at 1.57, partly since a turn
goes to any idle node.

## The mirroring backlog

240 arrays of 4 MB, read in pairs, on four nodes of four slots that share 480 Mbit/s. One run each:

| | Peak MB | Seconds |
| --- | --- | --- |
| Rounds take all that waits | 1,504 | 21.1 |
| Rounds end at 8 MiB | 1,308 | 21.7 |
| And a node that is 2 s behind gets no more such work | 568 | 19.6 |

A prototype used 8 MB a core. That is too little for a fast link, so `core/backlog.py` measures each node's rate while it is busy.

## Blobs

A cap of 2 GiB counted the blobs of running tasks, so only 51 of 96 calls of 50 MB ran at once. Now it counts those that wait,
and all 96 run. The script still needs 14 to 20 s to write them, on a machine that is slow to touch new pages. A second bound is half of
the room in `TMPDIR`: 100 calls of 10 MB pass through 500 MB. The blobs of failed tasks count towards neither, since they never go.

## Text behind a failure

400 MB that tasks printed behind a failure took the script and master to 705 MB. Raising the failure early would refuse a script that
catches it later, and holding reports back would hang it. Fetching the text again would need no disk, but every path that shows
output would have to be able to block. So it overflows to a temporary file, as the script's own text does. The script's own log
records, and about 100 bytes for each call that follows a `print`, still wait in memory.
