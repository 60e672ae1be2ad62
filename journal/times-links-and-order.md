# Files' times and links, and the order of listings and sets

## Times

Tasks got real times, outputs kept a copied time or their order, and a `touch` counted, only if the user's text had `st_mtime`, `ls -t` or a
similar word. Two open bugs asked by `os.stat(path)[8]`, and `make` has no such word at all.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Did a task read a time? | The system call: Python makes it for every `open`. | The fields of `os.stat_result` are watched in workers. Any other code that gets a file's status *may* have, since nothing shows which fields it uses. |
| When does a new time run a done task again? | Whenever it may have asked: Fortran and HDF5 get the status of all their inputs, so a script that writes its namelist would never resume. | The record has two digests for each input: of all its times, and of those from before the run. A task that only may have asked is skipped if either agrees. |
| How do a large folder's times travel? | In its version: they would be in every reader's fingerprint. | Compressed, beside each call. A worker's cached tree keeps its times while they fit around the call's other files. |
| What time has a task's file? | That of its call: every output of a long job would show the job's start, and no description could be reused. | A *moment*: so many versions before the tree's, and so many files before the task's last. A copy or a rename carries that. Workers and the script turn moments into times. |
| How can a task that runs again give the same bytes? | Keeping order only across gaps of 10 ms: a loaded machine makes such gaps. | Its ticket notes the order and the copied times, and a later attempt is given its ticket. Ties go by which file was opened first. |
| A large input that is the store's own file | A copy for each call that needs another time. | The view changes the answer of `stat`. That also replaced a list of programs that mind a second link. An exclusive lock gets a copy. |

An output was dated as it reached the disk, so it looked newer than a file that the script had written after the call. Each such write now fixes the
times of all earlier calls. Moving the script's file forward was rejected: running tasks and loans know a file by its time.

**Worse.** A job that is copied without its times runs again every task whose program or compiled library used a copied input. If a script writes files in
its loop, outputs show the times of their calls.

[A later entry](true-times-and-holes.md) moved the ticket's note to the ledger, and has change times, ticks, copies and holes.

## Hard links between separate paths

| Option | Verdict |
| --- | --- |
| Refuse the link | Linking a forcing file into each member's folder is common and harmless. |
| Wait after each call that might link | Any program might. |
| Link on disk as the task retires | A new link changes the source's change time, so every running task that reads it in place would run again. |
| **Follow the names, link them when the script uses one, and stop if one is changed in place before that** | Chosen. Each writer's ticket says which files it changed in place, renamed or replaced. |

## Folders of pending outputs

A task found its output's folder if an earlier output in it was pending, and always found the folders above that. Each such belief is now a read, which is
checked as the call retires. Waiting for the first writer was rejected, since every ensemble that makes its own output folder would start with one task alone.
At first every such call was checked, so its results waited for all earlier tasks, and a test in which one sync must pass a slow task hung. A call that only
makes sure of its folder in Python, and leaves an output there, is now spared.

## Sets

A set was rebuilt from its sorted items, and so one of pressure levels could come in another order on the same machine. Adding the items in their old
order does not help, since the order depends on collisions, removals and the table's size. A set of numbers now brings its table if it would otherwise
differ, so other calls keep their fingerprints. `marshal` sorts the sets in code too, which the first version missed.

## Limits

An unsorted listing was first counted here, but a fix for it exists. There is no one line-by-line answer for a set of
strings, whose order depends on a hash seed that Python draws at its start, and for one of objects, which depends on addresses.

## The cost

Each task reads one file and writes two, in a folder that it makes, on four slots. Release 0.3.2 and the new code took turns while tests ran on the same
cores. The new code has other changes too, so this is not these rules' cost by themselves.

| | 0.3.2 | New |
| --- | --- | --- |
| 240 tasks of 50 ms, seconds | 3.41, 3.60, 3.20 | 3.72, 3.22, 3.23 |
| 1,500 empty tasks, seconds | 3.06, 2.60, 0.62 | 1.90, 1.00, 1.30 |
| The same, the script's CPU | 0.85, 0.60, 0.48 | 1.35, 0.84, 1.13 |
