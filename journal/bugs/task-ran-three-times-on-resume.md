# A task ran three times in one resume, with no fault

**Found by** a rehearsal of CI, once, on Python 3.14 under heavy load. The job was begun by 0.3.1, and edited. 313 repeats did not show it.

**Every way that a task runs again with no node lost**, from reading each caller of `Commits.squash`:

| Way | Could it be this one? |
| --- | --- |
| A failed, killed or doubtful attempt, or a full disk | No: the task cannot fail, and the logs name no kill. |
| A recall | No: only units that no worker has begun are recalled. |
| A scratch file that was lent and is wanted after all | No: no task of the script tells such a path. |
| A pack that cannot be mirrored | It needs a node cut off, or two failed repairs. The logs show neither. |
| A stale undeclared read | The tasks before it read no undeclared file. |
| **A revived group runs once more, since a report differed** | Yes. All that had read from the group was squashed with it. |

The task reads three members' states. The edit revives each member's chain, whose links were never stored, as a group of its own. The
task could start once the states were there, before the groups' side readers had been checked. Each group that then ran again took it along:
one to four runs, by timing.

**Forced** with a task that prints the time, and three side readers of different lengths: 4, 3 and 4 runs in three tries.

**Not shown:** that a report differed in the run that CI saw. In 27 runs of that script with slowed tasks, 15 of them on 3.14, none did. Its logs did not say.

**Fix.** A new task waits until the revived tasks that it reads from are done. That costs it one append to the ledger, and only after a revival.

**Tests.** `tests/resume/test_remade_reports.py`. The test of upgrades counts the runs strictly again.
