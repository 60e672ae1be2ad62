# Renames that do not wait

**The script waits for each rename, copy or removal of a pending path. Its scouts do not.** A wrong guess there costs only cores.

## In scouts

**Problem.** With scouts, such loops were thought to be served already. Those of the thirteen measured ones that rename were fast.
Three loops that only move files (`bench/loops/renames`) showed otherwise, and one of 24 members adopted no call at all. There were three causes.

| Cause | Now |
| --- | --- |
| After `os.rename("out", ...)`, the script's table says that `out` is gone, and its next call says so. A spine that left the turn early had forgotten the path, and described another call. | If a turn found its output removed, a spine assumes that the turn removes it too. |
| Each operation was a wait, so each member needed a finisher, with a round trip for each. | A scout takes an operation to succeed, if its result is known in advance. So does one that was forked in that very wait. One spine then makes whole turns. |
| A short attempt that has not started is given up, so that its call can share a unit. A rename is short, and took the member's later legs with it. | Tessel's own tasks are kept if they have readers. |

Only their sum was timed. A first form of the second, which left a scout's first wait as it was, changed nothing by itself.

The share of achievable speed on 32 slots, start-up included: `python -m bench.loops --scripts bench/loops/renames`, three runs in turn on an idle
32-core AMD EPYC machine, with right output and files. The first three could take 7.7 s, so their start counts for much.

| Loop | Before | After |
| --- | --- | --- |
| `archives`: 480 members; rename, copy, remove | Stopped after 17 s. It was serial: 24 members took 21 s on a busy machine | 67, 73, 76% |
| `printed`: the same, after printing a result | Stopped after 17 s, at the 27th member | 67, 70, 73% |
| `restarts`: 96 members of five legs, with two renames after each | Stopped after 17 s, near its end | 61, 62, 65% |
| `glacier_legs`, which also reads between its legs | 63, 68, 69% | 66, 67, 74% |

**Would edits of the table gain more?** They would save the operations' own calls: two or three for each of the user's, here. The three loops
end 2.5 to 4.9 s after their limit, and a job's start and last wave are part of that, so with tasks of 0.5 s the gain is under 40%. With tasks of minutes it is nothing,
until the script's rate of calls is the limit. Where there are no scouts, such a loop is still serial. That was not worth the risks below.

## In the script: built, and taken out

This is kept as [a patch](attempts/deferred-renames.patch). It was ten times faster, but a second, model-run reading found five scripts that
were right with the wait and not without it:

| After the rename, the script | Without the wait |
| --- | --- |
| Commits a row to an open SQLite database, and the third rename fails | Later members stay recorded as done. |
| Sets a flag in an `np.memmap`, or writes an untracked marker, and the third task raises | The same, in both scripts. |
| Appends to a log that one task has written undeclared | The run stops. |
| Writes to an open untracked log that tasks also write | Its lines are in another order, with status 0. |

The wrong guess was that the undo log takes back all that follows. Scripts lean on the wait as a sync, for anything. `tests/pending/cases/effects.txt` now has three of those.

### The attempt

**Problem.** The script waited for each rename, copy or removal of a task's output. A loop that archives each member's files ran one
member at a time, and that is how run scripts for compiled models are written. Scouts get past the wait, but only where there are scouts.

### Options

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

### When it still waits

- Inside `try`, as before, and in a notebook or a handler, whose lines are not taken back.
- If only the task can tell the result, as for `shutil.move` to a path that may be a folder.
- Once tasks are known to write undeclared files.
- At the script's next look at a path that no call has declared. The old wait had also put the task's *undeclared* files on disk, and
  scripts lean on that: `os.rename("out.nc", ...)`, and then `if os.path.exists("crash.log")`. I first had only each line's first turn wait
  for such looks. But the log may come in the fortieth member alone, and a script that was right would then have been stopped. Making a new
  file or folder, asking about a folder that is there, and rewriting a declared input do not wait.

### Figures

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
