# A hot input is on a node once

**Problem.** Each worker unpacked its own copy of an input. One file on four slots was on the disk five times, and
would be 65 times on a real node.

## Options

| Option | Copies | Why not |
| --- | --- | --- |
| A reflink | 1 | Not on ext4 |
| One unpacked copy for the node, linked to by workers | 2 | One more thing to own and free |
| The file as an extent of its own, with its index apart | 1 | Every large file, the script's too, would need two extents |
| The view redirects to the store's path | 1 | Listings and descriptors need more C, and the store may erase the file |
| A link, guarded by a lease | 1 | By the time that a lease breaks, the writer has the inode that other tasks are reading |
| **A link to the store's file, less its tail** | 1 | Programs can see two links |

Only the last was built. A lone file's version ends in about 30 bytes that follow from its size and permissions. So the
first worker that reads one of 8 MiB or more gives the store's file those permissions, and cuts the tail off. Nothing
records that: a short file says it, and the checksum proves it. It can happen during a transfer, so the last 64 bytes
are always read apart, and the size is looked at after them. A file that is read only once is no longer copied either.

The view already copies a file of the disk's before a change, or lends it until the first write. One flag makes it do
the same here. So a task that writes to its `ReadFile` changes its own copy, and gets the usual error. Programs that
the view cannot follow get a copy as they start.

## What shows

- `gzip`, `bzip2` and `xz` refuse a file with two links, and `tar` takes another worker's new link for a change. They are known by name, and
  get a copy. Copying at `lstat` or `O_NOFOLLOW` would be more general, but HDF5 calls the first.
- HDF5 takes an exclusive `flock` on a file that it opens for writing, and would lock other tasks out. That now counts as a write.
- Two paths of one call that have the same bytes would be one file. The second is copied.

## Figures

`python -m bench hot-file`, with 256 MB on nodes of four slots: five copies a node before, and one now.

## What remains

- Files in folders, files that are [recipes](shared-blocks.md), files with a time of their own, and inputs of tasks
  that ask for times are still copied for each worker. So is everything if the store and the tasks' files are on two file systems.
- A write by an inline system call, or through `/proc/self/fd`, reaches the store's file. Its time gives that away, the
  checksum fails, and the copy is repaired as any damaged one is. No test does this.
- Each worker hashes the file once.
