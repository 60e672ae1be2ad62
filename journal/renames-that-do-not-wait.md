# Renames that do not wait: built, and taken out

**The script still waits.** What follows is kept as [a patch](attempts/deferred-renames.patch). It was ten times faster, but a second, model-run reading found five scripts that
were right with the wait and not without it:

| After the rename, the script | Without the wait |
| --- | --- |
| Commits a row to an open SQLite database, and the third rename fails | Later members stay recorded as done. |
| Sets a flag in an `np.memmap`, or writes an untracked marker, and the third task raises | The same, in both scripts. |
| Appends to a log that one task has written undeclared | The run stops. |
| Writes to an open untracked log that tasks also write | Its lines are in another order, with status 0. |

The wrong guess was that the undo log takes back all that follows. Scripts lean on the wait as a sync, for anything. `tests/pending/cases/effects.txt` now has three of those.
Scouts get past the wait without removing it, so a next try should drop it only inside them, or make every such later effect wait.

## The attempt

**Problem.** The script waited for each rename, copy or removal of a task's output. A loop that archives each member's files ran one
member at a time, and that is how run scripts for compiled models are written. Scouts get past the wait, but only where there are scouts.

## Options

| | No wait | No task | Against |
| --- | --- | --- | --- |
| Sync the path, and do it on the disk | | yes | Large files come to the script's machine. [Tried before](bugs/operations-on-pending-values.md), and it broke resumes. |
| Edit the table of pending paths | yes | yes | See below. Not built. |
| **Keep the task, and drop the wait** | yes | | Each operation still costs a call. |

The plan was to edit the table. Reading the code changed my mind. An entry is a whole version at the path for which it was written, and
showing, staging, loans, dates, the history that a failure rewinds, and each undeclared read's check all lean on that. A moved entry would
be a part of a version under another name in all of them. And the edit cannot know that it is right: a task need not write its `WriteFile`, and
the rename must then fail at its line. Something has to check that later, in program order, and take back what followed. That is what a task is.

Operations did once go on without waiting, and that [was taken out](bugs/operations-on-pending-values.md), because lines after a failed one
stayed done. The undo log has come since. It takes back the script's changes after a failed task, so it does the same here.

## When it still waits

- Inside `try`, as before, and in a notebook or a handler, whose lines are not taken back.
- If only the task can tell the result, as for `shutil.move` to a path that may be a folder.
- Once tasks are known to write undeclared files.
- At the script's next look at a path that no call has declared. The old wait had also put the task's *undeclared* files on disk, and
  scripts lean on that: `os.rename("out.nc", ...)`, and then `if os.path.exists("crash.log")`. I first had only each line's first turn wait
  for such looks. But the log may come in the fortieth member alone, and a script that was right would then have been stopped. Making a new
  file or folder, asking about a folder that is there, and rewriting a declared input do not wait.

## Figures

32 members of 0.5 s on 16 slots and four cores. Each rewrites a declared namelist, and has one output renamed, and another copied and
removed. The times are from the first call to a barrier, in runs taken in turn, and the archives were equal.

| | Seconds |
| --- | --- |
| `a72bc777` | 17.8, 18.3, 17.8 |
| Now | 1.8, 1.9, 1.8 |
| The sleeps alone | 1.0 |

It does nothing for `glacier_legs`, which tests for a file and reads its namelist after each leg. That needs scouts, and still makes nine
lifted calls a member.

**Cost.** An operation's error comes at a later line, with a note that names its own. Until then the script goes on, and what no undo reaches,
such as a message to a server, has happened. That is already so after a task that fails.
