# What a second run sees, and why it loses nothing

**The problem.** A resumed run restores the originals, so that its calls are the first run's. Release
0.2.0 deleted what stood there, before it knew which calls would recur. A user whose plot failed
turned the model loop off, ran again, and lost the model's output, with exit status 0.

Keeping that output, the *leftover*, is easy. The hard part is that one path now has two right
contents. `print(open("balance").read())` must give the original if the update follows, and the
leftover if the user has turned it off, and the line runs before anyone can know.

## Options

None of the first four was built. Each fails on a script that I could write down.

| Rule | Why not |
| --- | --- |
| Restore only when a task's call needs it | An unchanged script's own early read sees the update. |
| The leftover if the script's text has changed | The reported case changes no text: a flag file turns the loop off. And fixing a typo in the plot would repeat every update. |
| The union: the leftover's extra files, the original's common ones | `if not exists("history.nc")` changes its answer on a plain resume, and an analysis reads a stale restart file. |
| Count the looks at a path | A loop that polls makes another count each time, so an unchanged command would be refused. |
| **Record who used the path before its first write** | Chosen. |

A *use* is a kind, a path, and a task's name or the digests of the script's lines on the stack. A
recorded use sees the original. A new one that could tell the two apart gets the leftover. If the
earlier update then comes after all, the run stops, and records the new uses, so that the same
command works the next time.

Lines are known by text, since numbers move. An edited line would look new, so a use also counts as
recorded if a recorded one's line is gone; a line made into a comment is not gone. Updates go by the
task's name, not the line. With lines, commenting out `deposit(f, 1)` above a new `deposit(f, 2)` would
have applied both.

## Wrong guesses

- **"Whatever is missing at the end comes back."** A model that keeps one rolling restart file would get
  last run's back too. So each publishing deletes the leftover's files of the same names. A failed run
  also publishes at a point where the next does not, so the journal has that call's ticket, and the
  next run fetches that version to learn its names. If an edit has moved the call, a stale file may come back.
- **"Restore the original, and keep it again when it is next overwritten."** The watching shell gives a
  leftover back with no master to tell. Another machine would then take it for the first content. So
  the original is kept again at once, which costs a copy of it on each resume.
- **"A file that the script made needs no original."** Not if the script makes it only once, behind a
  marker or a test for the file. Both updated it twice on 0.2.0. So did a `touch`, a note added to a run
  folder, and a restart file that only netCDF4 had read.
- **A sync for each path.** The table has the cost. A second cause was that each `stat` of the folder went through all its leftovers.

3,000 outputs that the script tests for, on a machine with a load of 16, one run each:

| | Start of the resume | The whole resume | With the loop off |
| --- | --- | --- | --- |
| 0.2.0 | 1.2 s | 13.5 s | 1.4 s, and no file left |
| First version | 6.9 s | 86.8 s | 12.3 s |
| In batches, each use judged once | 1.3 s | 12.1 s | 2.9 s |

Recording a use adds about 10 µs of CPU time to each `open` or `stat` in the script (31 and 33 µs, against
22 and 19 with it off, in turn on the same loaded machine). A call that updates a file costs the same as before, within the noise.

Killing a second run after each of 109 system calls, in two scripts, failed once in 218: a folder on
its way to being a leftover was saved, and did not come back.

## Every place that deletes or overwrites

The rule: content goes only if the script itself overwrote or removed that path, as it would line by
line, or if an equal copy stays. All else is *saved*, in a folder that nothing deletes from. Paths are
under `script/files/`, and a star marks what could be the last copy in 0.2.0.

| Where | What goes | Why that is no loss |
| --- | --- | --- |
| `Disk._replace`, `Journal.delete` | The old content, once a task's write is published | The script overwrote it. If the run read it, it stays until the job finishes. * What a shell added to a folder that was set aside is saved. * A folder that the task never saw becomes a leftover. |
| `placing.merge_in`, `merge.merge` | Files in a path that could not be set aside | The task wrote or removed them. Others' additions are spared, and their changes stop the run. |
| `placing.create` | Nothing | `link` replaces nothing, and a rename of a folder only an empty one. |
| `Journal.set_aside`, `stashes.move_back` | A name, or a placeholder | The content is in the stash first, under a name made from its path. |
| * `Journal.put_back` | Old content whose placeholder another program replaced | It is saved. |
| * `Recovery._restore`, `_put`, and restoring from receipts | What is at an original's path | It is a leftover first. A path inside another's original is an earlier step of that leftover, and is saved if the user may have changed it. |
| * `Recovery._restore_around_edits` | An original's file that the user has since edited or removed | It is saved. |
| * `Journal.save_originals` | Originals that do not go back: after an edit, `--fresh` or `discard`, or from an outdated journal | They are saved, unless equal to what is in place. |
| * `Recovery.from_home` | The journal of another job of this name | It is taken over as this job's. One from another directory is left alone. |
| `Leftover.drop_remade` | A leftover's file | This run has published that path, or a task has removed it. One that the user may have changed is saved if it differs. |
| `Leftover.give_back` | The restored original, or a leftover's file whose path is taken | The stash has a copy of the first. The second is saved, unless it is equal or the script wrote the path. |
| `Disk._release` | An original that another task's update has outdated | It is saved. |
| `Journal.close` | Originals, after the heads have finished the job | The script overwrote them, and what replaced them is synced. Unknown items in a stash stay, unless they have another name. |
| `Journal.seal` | Litter | Only names that hold the run's tag or the job's id. |
| `scratch.py`, `Files._catch_up` | Scratch folders | They are temporary by contract. |
| `tessel cancel` | Nothing | The run stops, and seals its journal. |
| `--report`, `--trace`, `tessel graph` | The file that the user named for them | It was asked for. |
| Nodes, workers, masters, `launch/embedded.py` | Their own folders | A dead master's is known by its name, its owner and its free lock. |

## What remains

- A recorded line sees the original, also if it serves both set-up and analysis. Take
  `print(open("balance").read())`, followed by `if input(): deposit("balance")`. With an answer, the print must
  give the original. With none, the user may want the leftover, and nothing at the print tells the two runs
  apart. The original is what both print line by line from the files that the job began with.
- A script that clears a folder file by file, asking about each, was refused once in 3 of 35 variants. Removing
  a leftover that the run has not read is now allowed, which cured two. In the third the folder's original holds
  a file that the script made after its listing. The resume lists the original and then meets the leftover, so
  the model's old output is still there, and the refusal is right.
- A stash on the file system of `TESSEL_HOME` is inside it. Deleting that folder while a job is unfinished deletes
  its originals, and during a run its leftovers too.
- For the script's own appends, see [own-appends.md](own-appends.md).
