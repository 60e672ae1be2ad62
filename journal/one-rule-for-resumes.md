# The switch to one rule for resumes

## The problem

Release 0.3.2 chose, path by path, what a resume undoes. It went by the script's text, lists of commands and timers. Of 120 random
scripts that it resumed, 58 ended with status 0 and a wrong result, and each miss had added a rule. A prototype that undid everything
got all 120 right. This entry is about putting the script's side on that rule: `script/files/transaction.py`, `disk.py` and `ahead.py`.
The switch removed 32 modules. `script/files` and `script/start` lost 7,500 lines and gained 900, and 29 open bugs became tests.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How tasks' outputs enter the log | Records of their own; or plain calls that the observer sees | Plain calls. Publishing then needs no recovery. It costs syncs: see below. |
| How a lost log is noticed | Only a flag on the folder; or also a note in the ledger | Both. A copy can lose the flag. The note is written before a run's first change, so a job that changes no file resumes anywhere. |
| `--sequential` beside a stopped job | Refuse when it would update a file twice, as before; always refuse; or undo first | Undo first. The first needs a list of ways to update. The second refuses the usual way to debug a failed job. |
| Where `--keep` goes without flags | `TESSEL_KEEP`, as in the prototype | `TESSEL_RESUME`. The other name was already a size. |
| A variable differs on a resume | Count it as an edit; ignore it; or a log for each set of variables | Half an edit. A run that only reads the last one's files is refused, but no leftovers return: with that, a member's state ended as 115, not 110. Separate logs would repeat updates after a harmless `module load`. |
| A file is open at a call that fails | Flush at each call; cut it back anyway; or leave it | Leave it. A flush changes what tasks and programs read, and cutting loses what was in the buffer. |
| A notebook imports Tessel and calls no task | Commit like any run | If it changed nothing, its undo is reversed. Otherwise it commits, and nothing returns: a returned file went from 9 to 15 at the next "Run All". |

## Wrong guesses

- **A kill between the ledger's end and the commit is harmless**, since the next run undoes and repeats everything. The promise check
  showed done tasks running again and printing other values. The log now says that it is finishing, and a run that finds no ledger
  completes the commit.
- **Everything after a failed call can go back.** A `finally` that removes a lock has often run before the failure is known, and it
  runs line by line too. So paths that clean-up code changes are spared.
- **Tessel's own looks do no harm in the log.** Each path that the script opened seemed to have been looked for first, and so to be
  a marker. They are now left out.
- **Steps can always be kept.** A before-image for going back to a call is a hard link, which showed in a backup's link count. Now no
  steps are kept while no call can fail.
- **The rule makes the check between an array's tasks needless.** A chain of restarts that reads its index then updated a file twice,
  where 0.3.2 refused. The check is back, in 30 lines, and reads the other job's log.
- **A resume makes it needless to put back what an exit handler has emptied.** With `--keep` the original would be lost.

## Cost

Seconds for a whole run on two slots and ext4, with 0.3.2 and the new code in turn. The machine was very busy, with a load of 70 to
120 on 32 cores, so only large differences mean anything.

| Script | 0.3.2 | One rule |
| --- | --- | --- |
| One call | 1.9, 1.5, 1.9 | 2.4, 2.1, 2.6 |
| 100,000 calls | 3.6, 5.5, 6.4 | 5.0, 7.6, 8.2 |
| 2,000 calls, each followed by an appended row | 2.6, 2.4, 2.2 | 3.7, 2.9, 2.7 |
| 2,000 new outputs | 7.3, 6.3, 5.0 | 8.7, 8.1, 10.5 |
| 2,000 outputs over old files | 16.6, 3.7, 10.7 | 30.9, 26.8, 42.2 |

The last row is the price of plain calls. An old file took six syncs: three as it was set aside, and three as it was removed. 0.3.2 kept
no old output that nothing had read. A small file now stays where it was set aside, which saves the second three.
At a load of 60, that row then took 9.4, 9.5 and 8.2 s, against 3.5, 3.8 and 3.0.
One sync for a whole round of files is not built.
