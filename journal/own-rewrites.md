# What the script itself rewrites

**The problem.** A script that read a counter or a JSON index and wrote it anew, or used `"r+"`, did so again on a
resume, with exit status 0. Only files that tasks used had originals. Done-markers made it worse in both directions:
a marker stayed while the task's update or pending output behind it was undone or lost, so the member was skipped.
A plain `mkdir` stopped every resume.

## Options

| Option | Verdict |
| --- | --- |
| Put back all that the script changed | Not built. Always the line-by-line result for files, but it repeats downloads and programs, and remakes every cache. |
| Keep the original of each file that is read and then written | Wrong beside markers: the counter goes back, and the resumed run skips the lines that raised it. |
| Keep it, and give it up at the job's first marker | Built first. One download at the top made every later update apply twice, and markers still outlived pending outputs. |
| Leave markers, and put each file back to the point that the resumed run has reached | Not built. It redoes nothing, but needs a copy for each update, and a way to tell which pass of a loop a run is in. |
| Make a marker wait for the tasks before it | It makes the ensemble serial. Kept only where a program does so already. |
| **A marker and what it guards go back together, or stand together** | Chosen. |

A *guard* is a look at a path, with the lines that it can skip. What has happened on those lines decides:

| Under the guard | Its markers, and the changes under it |
| --- | --- |
| A program, a connection, or 2 s of the script's own time | Stand, from the moment that the marker is written. Until then they go back. |
| Otherwise an update, an append, or a task whose files are not on disk | Go back. The ledger skips the tasks. |
| Neither | Are left alone: it is a cache. |

Changes under no guard go back. A checkpoint, a database or a list of what is done is its own marker.

## Which lines a look can skip

I first meant to take the span from the look to the marker's writing. That misses `write(out); bump(index)`, and a
folder that is made as a claim. Extending it to the end of the run takes in everything after a cache.

So it comes from the script's text. The finding flows through names, and each branch that tests one covers its own
lines and those that its `continue`, `return` or `exit` passes over. Following all that a branch assigns was too wide:
`grid = load() if cached else build()` would cover every loop over the grid. So the flow is widened in three steps, and
stops at the first that takes in the line which writes the path. A marker whose write no step takes in skips nothing
that is known, and goes back, which is the safe side for files.

## Folders

| Option | Verdict |
| --- | --- |
| An original for each new folder | Not built. Each publishing below it would walk the folder to note its state, and caches in `makedirs(exist_ok=True)` folders would go. |
| Let the second `mkdir` succeed | Not built. The script's listings, and tasks that take the folder, would see the last run's files. |
| **One line in the journal, for a `mkdir` whose failure would end the script** | Chosen. The resume makes the whole folder a leftover. Nothing inside needs an original. |

## Databases and large files

A database and its log must be of one age. Keeping both as originals would let a stale log come back beside a new
database. So SQLite folds the log in first, before the copy and before the restoring. A connection that is open as the
run ends changes the file after the journal is sealed, which would pass for a user's edit, so such a file is not judged.
The limit of 256 MiB is now a quarter of the free room. Past that, the line is recorded, and a resume stops at it.

## Cost

Wall time for each operation, 500 each, two runs in turn, on a machine with a load of 38:

| | 0.2.0 | Now |
| --- | --- | --- |
| `os.mkdir` | 86 and 74 µs | 1,066 and 782 µs, with the journal's start |
| A look, and a marker that is left alone | 139 and 314 µs | 711 and 574 µs |
| A look, a call, and a marker that goes back | 339 and 343 µs | 6.1 and 5.7 ms |

The last is a sync of the journal and of the ledger. It is not batched, since a lost line would skip a member with no
error. Folders' lines are, since a lost one gives `FileExistsError`.

## Wrong guesses

- The first version passed my 31 cases, and failed 3 of 18 new scripts: a list of done members that is appended to, inputs
  that are moved away when done, and an input moved into a new folder.
- Lines of the same text were taken for one, so `bump()` above a loop counted as under its guard.
- SQLite's own `stat` of its file counted as the guard's next look.

## What remains

- Where markers stand, a kill between a member's appended row and its marker leaves that row twice.
- An update is taken for a checkpoint if a program runs in a branch or loop that depends on the file. If the script does not
  skip by it, it is applied twice. So is one under a guard that tests for something other than progress.
- A file that is updated both under a guard that stands and outside it can go neither way. The resume stops if the line
  outside changes it again.
- A database that the user or another job has changed stays as it is, with a notice, and gets its rows again.
- A `connect` that the last run made sees the original, also if this run only reads. The rows come back at the end, or are saved.
- Only the script's own text is followed. In another file of the user's, a guard covers all that the script's line calls.

## Pending rows

Two risks of queued rows were real.

- The task that added a row at the close replaced the whole file. Another program's line was lost if it held the
  file open, and its `open` failed if it did not. The close of a file opened to append now waits, and writes in place.
  A loop that reopens one file for each row therefore waits for each row.
- A done-marker could reach the disk before the row or the `np.save` above it. Such a marker now goes back, as one
  above a task's pending output does.
