# A folder or an appended file costs what a step changes

**Problem.** A version was one run of bytes. A run directory that gained a file 16 times was sent 9.5 times
over, and a step cost the worker a read of the whole folder even when its version was never stored: 27 ms at
200 files of 100 kB, and 118 ms at 800, for 6 ms of work. Longer fused chains had hidden part of the first:
with steps of 2.5 s it was 3.25x. With every step stored it was 12.3x.

## Options

| Option | For | Against |
| --- | --- | --- |
| A version for each file, in the script's table | No new stored form | The script does not know a pending folder's names. No help for one growing file |
| A patch on the input version | Simple to write | Reading needs the whole chain, and nothing in it can be freed |
| Whole versions, with only the transfer made smaller | The master needs no change | Disks still write the whole at each step |
| An extent for each large file | Could be linked | A folder of small files gains nothing, and the master gets a row for each file |
| **A list of blocks, in extents that are there already** | One form for folders, appends, changed headers and renames | A second stored form |

Only the last was built.

## How it works

Files are cut into blocks of 256 KiB, known by checksum. If a quarter of a written version's bytes are in its
input, the worker stores the new blocks as one extent, and a *recipe* as another. The recipe holds references to
its *bases*. It is never a base itself. In the first design the two were one extent, and then each version kept
its whole ancestry alive.

| Question | Answer |
| --- | --- |
| Freeing | A base that is less than half in use is copied from, not referred to. So a version keeps at most twice its size alive. |
| A thousand steps | At 64 bases, the smaller half are stored again as one. |
| Two copies | A unit is recorded only while its bases have two holders too. Blobs and the user's lent files are never bases. |
| Repair, the caretaker | Bases are ordinary live extents. |
| Adoption | An outcome names bases by checksum. If the new master cannot find them among the inputs', the unit runs again. |
| Loss | A recipe is reachable if all of its bases are. Otherwise lineage runs as before. |
| Older jobs | Their versions are whole, and can be bases. No fingerprint changes. |

**Checksums.** Lineage compares a version that is made again with the first. But whether a version is a recipe
depends on how tasks were fused. A lone file keeps the checksum of its whole bytes, since it is read in full
anyway. A folder's recipe has one of its blocks' checksums, or each step would read all. A worker that makes a version again
is told the old checksum, and stores whichever form has it.

**Between checkpoints.** A `Catalog` goes with the private tree, from call to call and into the worker's cache.
It has each item's status, stamp and checksums, and a [watch](watching-folders.md) says which to look at again.
A task that only reads an output now borrows the tree, where it used to get a copy. A version that is stored
is always walked in full.

## Figures

`python -m bench 'growing-*'`: 8 members, 16 steps of 4 MB, 4 nodes, every answer checked. One run each.

| Sent, over bytes made | 0.2.0 | Just before | Now |
| --- | --- | --- | --- |
| A folder, each step stored | 9.56 | 12.3 | 1.00 |
| One file, each step stored | 9.50 | 11.5 | 1.03 |
| Peak MB stored, for the folder's 512 | 3,600 | 2,852 | 1,024 |

Nodes place the kept files themselves in the last column. With four members, and the files sent to the script, it was 2.00.

The worker's CPU for a fused step that adds 100 kB, as medians, under a load of about 70:

| After | 200 steps | 800 | 2,000 |
| --- | --- | --- | --- |
| A new file, ms | 1.9 | 2.3 | 2.0 |
| An append, ms | 0.65 | 0.66 | 0.71 |

Small file tasks walk their paths less often than before. In turn, twice, under a load of 70 to 120: `directories` took
1.9 and 0.6 s before, and 0.5 and 0.4 after; `read-write-file` 3.9 and 10.5, then 2.4 and 2.3; `file-chains` 14.6 and 11.5, then 11.7 and 11.6.

## Wrong guesses

- That a watch on a folder hears of every write in it. A task can link a file elsewhere, write, and remove the
  link. The walk before storing would have caught that, but a later look had already taken the new status for
  known, and kept the old checksums. Random edits found this in six seeds of eight. Now the view reports links, and any
  change that a look finds drops the checksums.
- That size, times and inode tell whether a file has changed. A task can set its time back within one tick. Checksums
  outlast a call only under a watch.

## What remains

- A lone file is read and hashed in full each time that it is stored, as nothing says where it was written.
- A worker that has not got the tree unpacks all of it, and a node fetches all that it lacks.
- A stored folder costs a `stat` and about 50 bytes for each item.
- An insertion in the middle of a file moves all later blocks. A copy to another path is stored again.
- Tasks that fill separate regions of one `ReadWriteDir` still run one at a time. That needs speculation, not
  sharing. As [undeclared writes](undeclared-files.md) they run together.
