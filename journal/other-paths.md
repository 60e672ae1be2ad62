# The other paths

The `paths` group grew by 0.67 to 1.58 times its work between the usual size and ten times it, which
on a shared machine is no more than noise. Six more patterns were then tried at 1,000 and 8,000
items. One was quadratic, and two were linear but slow; those three joined the group.

The figures here are single runs on a busy machine, so CPU time is given where it tells more.

| Path | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| `directory-parts`, 8,000 | Each task decoded and scanned the whole directory's index for one file | Keep the latest index, with a table of names | 50 s of workers' CPU | 7 s |
| Any task with a file | The sandbox set the umask, which counts as a change of state, so the worker applied its whole state again after each task | Set it unwatched unless it differs | 560 µs of CPU a link | 290 µs |
| `directories-10x` | All workers' folders were in one ext4 group. 75% of their time was in `openat`, half of it waiting for that group's lock | Mark the pool's folder as the top of a hierarchy | 3,028 µs an item | 445 µs |
| `large-directory-10x` | One `fsync` for each published file | One `syncfs`, above 200 items | 660 to 1,170 µs an item | 271 µs |
| `used-futures` | A round trip to the master for each use | Fetch ahead while uses step evenly | 412 µs an item, at 8,000 | 23 µs, at 50,000 |

The ext4 of these runs has no journal, so it searches past recently deleted inodes while it makes a
file. The gain from separate groups may be smaller on other file systems.

## What is left

- **`read-write-file`** is the task's own cost: ext4 writes a file out when it is truncated and
  closed. The sequential script took 1,012 µs an update where Tessel took 644.
- **`opened-files`** pays for each file with a fence at the heads (half of its time) and a fetch.
  Publishing ahead would put files on the script's disk before it asks, so it was not tried.
- **`directory-parts`** still hashes the whole directory for each task, and a directory is one
  version, so each node that reads one of its files fetches all of it. Trusting the last check for
  longer would remove the first, at the price of missing damage.
- **`read-write`** and **`views`** are the script's cost of trapping a new array, which is spread
  over the plan, the encoder and the trap with no part above a sixth.
