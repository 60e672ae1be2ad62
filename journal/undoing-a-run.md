# A resume undoes the whole run

## The problem

A resume runs the script again, so what the script, its libraries and its programs did to files must not happen twice.
Release 0.3.2 decided that path by path, from the script's text, lists of commands and timers. Each miss added a rule, and
the list of open bugs went 105, 93, 85, 105. A generator of random scripts showed why: of 200 that it stopped and resumed,
97 ended with status 0 and a wrong result. With no stop, all were right.

## The rule

A resume undoes every change that the job's processes made to files, and then runs the script. Tessel never chooses to undo
a part. `--keep` is the other whole answer, and the user's to give. `src/tessel/undo/__init__.py` has the invariants.

| Option for the script's own expensive work | Verdict |
| --- | --- |
| Let done-markers stand, as 0.3.2 did | Which lines a marker skips is a guess. |
| Replay in a private view, and never undo | The script sees no marker there either, so the work repeats. Every read must be redirected, and `srun` sees other files. |
| Undo, and repeat it | Right, but a script whose programs outlast an allocation never ends. |
| **Undo, and replay the programs whose inputs are the same** | Chosen. Work in Python itself runs again. |

These numbers are a throwaway prototype's, on four cores of a busy machine (Linux 7.3, ext4).

| Right / refused / traceback / **silently wrong** | 0.3.2 | Prototype |
| --- | --- | --- |
| 120 random scripts, stopped once or twice | 60 / 1 / 1 / **58** | 120 / 0 / 0 / **0** |
| 60 more, with no programs, pools or threads | 46 / 1 / 1 / **12** | 60 / 0 / 0 / **0** |
| Tasks skipped in the last run, where it was right | 53% | 57% |
| 36 open bugs | 0 fixed | 26 fixed |

## How the log is undone

| Option | Syncs | Verdict |
| --- | --- | --- |
| Each record in turn, last first, marking it in the log (the prototype) | None, or two a record | With none it survives a kill, but a mark and its rename can reach the disk in either order. At 0.4 ms a sync, 6,400 changes would take 5 s more. It needs a second journal to be reversed. |
| **Rewind in memory, and apply the net effect in phases** | Each changed folder or file, once a phase | Chosen. All that moves is lifted into the store, deepest first, and then put down, shallowest first. A slot shows whether its step is done. The same plan, read backwards, is the reverse. Conflicts are sought in the net effect too. |

**Back to a call.** One log with a mark on each record fails twice. A file that the run made needs no before-image for a
resume, and does for a call, so each `params.json` would cost a sync. And a task's output reaches the disk after lines that
follow its call, so the log's order is not program order. So there is a second log, never synced, in which "old" means
"from before the latest call". Going back is an ordinary observed change, which the first log covers.

## Where the store is

| Place | For | Against |
| --- | --- | --- |
| `TESSEL_HOME` (0.3.2) | Easy to find | Another machine has another. A resume from an empty one applied a folder's updates twice. Often another file system. |
| In the working directory | Any copy brings it | `tar c .`, `rsync`, `du` and a task's `ReadDir(".")` meet it, and a failed run leaves other files than it does line by line. |
| **The highest folder above it that the user can write to** | Same file system, out of sight, and found from the folder alone | A copy must bring it. One whose folder is deleted stays until `tessel discard`, or until it is removed by hand. |

A copy made with no attributes, to a place with no store above it, is a new job to Tessel. Nothing in it says otherwise.

## Strangers

The prototype compared each file's `ctime` with the run's end. That made `touch`, a backup's hard link and every copy a
conflict, and could not see a removal. The seal now has each path's size and digest (up to 16 MB a file and 256 MB in all;
times beyond that). Times decide only when the watcher died with the run, and then a change within two seconds of its last
beat passes for the job's. It is saved, and not lost.

Rows are found by their text if they have shifted, since two stopped jobs that share a table each move the other's.

## When the disk fills

Giving up the before-images at the first `ENOSPC` was the design. But the commonest job that meets a full disk dies of it
anyway, and then needs its undo. So they go only if they take 1% of the disk, or 1 GB. Recorded programs go first.

## Wrong guesses

- **That a synced record makes earlier renames durable.** `fdatasync` of the log commits no metadata. On a loop device, 2 of
  3 power cuts left records that said "made" for renames that were lost, so later records named paths that did not exist.
  Inferring which were lost takes inode numbers, which are reused at once. Each change of an old name now syncs its folders.
- **That a file's history follows its name.** A job that links an old file and writes through the link changes a file that
  no record names. Random changes found that within 12 seeds. The link's record now has its source.
- **That equal bytes under a new name mean "made again".** Two members with the same output broke it. The names must also
  differ in six characters or more, as random ones do. This only chooses between returning a leftover and saving it.
- **That the log shows all that a run removed.** A version of a folder that is replaced before it is shown never reaches the
  disk, so `year2` came back beside `year5`. Workers now report the names that a task removes.
- **That opening a file to add to it is a look.** Then an error log that stays empty after a fix would pass for missed work.
- **That any status that repeats asks for `--keep`.** Scripts exit with 2 or 3 for other reasons, and callers test for that.
  Only 99 stops; any other gets a notice.
- **That `--keep` should always be final.** An analysis of a stopped run needs it, and then the whole script updated twice. A
  kept run now stands again if later runs changed nothing. If one did, the resume says how far back it has gone.

## What cannot be done

| Entry | Why |
| --- | --- |
| `killed_in_last_instant` | Only where the process cannot be traced: see `a-lost-machine.md`. |
| A second copy of each original | It would cost each overwritten file's size and time. One lies on the file's own disk, as the file did. If it is lost, the resume stops and changes nothing. |
| `upgrade_doubles_rows` | 0.2.0 kept no record of the script's appends. A table that held rows before the job, and one to which the job added the same rows, are the same bytes with the same journal. |
| `outside_effect_repeated` | A server has no undo, and a run killed after its request looks like one killed before it arrived. Tessel can only see that there was a connection. It says so, and asks if a marker guarded it. |

## Costs

Seconds for a run that fails at its end, and for its resume, on an embedded cluster. Old and new ran in turn, on a machine
with a load of 90 on 32 cores, so only large differences mean anything. The second row has two pairs, as time ran out.

| Script | 0.3.2 | With the undo log |
| --- | --- | --- |
| One task, and no files | 1.64 + 1.71, 1.51 + 1.61, 1.33 + 1.56 | 2.06 + 2.16, 1.25 + 1.94, 1.94 + 2.23 |
| It also appends to 500 old files, and renames each | 27.5 + 36.9, 29.7 + 42.0 | 7.3 + 9.3, 8.2 + 9.9 |

Each run pays about 20 syncs, and a watcher process.

## Not tried

NFS and Lustre: the tests only refuse attributes, leases, locks and times of birth to the deciding side. A second machine is another
name for this one. Leftovers of each undone run stay until the job ends, so many resumes take room for each.
