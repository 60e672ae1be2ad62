# Keeping files' bytes off the script's machine

**Problem.** Each kept output went to `TMPDIR` and then to its folder, one at a time. Each input was copied to
`TMPDIR`, and the last 65,536 stayed: 3.9 GB for 4.5 GB read once. Stores kept every published file twice.

## Proof of a shared file system

| Option | Why not, or why |
| --- | --- |
| Compare mount tables or device numbers | They mean nothing across machines, and an overlay or a copy looks the same |
| A secret and a reply, for each run, node and mount | It told a shared folder from a local disk, a copy, an overlay and a read-only mount. But it is a protocol of its own, and goes stale |
| **Each file is its own proof** | The staging folder's random name is the secret, and the staged file is the reply. The master must find it whole, with the right owner and group. For an input, the checksum is the proof |

A node that fails once is not asked again for that folder. No clock or timestamp is involved. A stale node can only add
to a folder that the journal removes.

Staged files beside their paths would show in listings and snapshots for minutes. In `TESSEL_HOME` they would miss a
set-group-ID folder's group and its default ACL. So the staging folder is made in the destination, where it inherits
those, and is then renamed out of sight. That rename also shows that the later ones will work.

To stream, the master gives each file a store of its own in the staging folder. So it uses the nodes' transfer code
unchanged, and the file is cut to length and renamed, with no second copy.

## One mechanism for inputs and for freeing

A *lent* extent is a user's file and a 30-byte tail, in no store and not in the ledger. A large input is one from the start.
A published output becomes one when the stores free it. A resumed run offers the file that it finds at the path, and a
node checks it.

| Option for an input's identity | Why not, or why |
| --- | --- |
| Size and time, with nodes hashing | Calls of earlier releases would not be recognised, and a result would rest on timestamps. Not built |
| **The script hashes it** | It reads each input once, so its own link to the file system still limits a run that only reads |

When the script is about to change a lent input, the master copies it if a task still needs it. Waiting for the task
would make `call(path); os.remove(path)` serial. Another program's change is an error, where a copy made it harmless. So
the first 128 MiB are still copied, and small scripts are as they were.

Freeing at once would make the loss of the script's disk cost done tasks. So a tenth of the free room is kept, or at
most 1 GiB where nodes share the disk.

## Figures

One run each, on one machine of 32 cores with a load of 20 to 60. Nodes that share nothing ran in a mount namespace.

| Case | Before | Shared | Not shared |
| --- | --- | --- | --- |
| `kept-files`: % of ideal | 69 | 94.8 | 89.2 |
| MB through the script, of 4,160 | 4,160 | 0 | 4,160 |
| Peak MB stored | 8,320, by arithmetic | 2,730 | 8,320 |
| 200 inputs of 10 MB with a `TMPDIR` of 400 MB: MB through the script | Does not fit | 130, and 1,870 hashed | 2,000 |

## What remains

- Directories are staged, but never lent: as inputs they are copied, and as outputs they stay stored.
- Nothing has run on NFS or Lustre.
