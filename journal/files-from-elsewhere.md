# Resuming in the same folder from another machine

**The problem.** The lock and the journal were in `TESSEL_HOME`, but on a cluster the user's folder is
shared and the home may not be. Four faults followed, each reproduced by a test before it was fixed.

| Fault | Effect |
| --- | --- |
| A replaced script shared no lock with its successor. | On waking, it moved the successor's outputs aside. |
| Runs with homes A, B and A: A's journal took B's updates for the user's edits. | **A wrong answer**: `01212` for `012`. |
| Only the journal knew which folders the job had made. | Their tasks ran again, so random ones gave other values. |
| Receipts did not know a placeholder as the job's own. | The resume was refused for good. |

**Fencing.** Asking the heads before each file is set aside would cost a round trip for each, and a
script can still be paused after the answer. A lock file in the working folder would show in the script's
listings. So a run records its lock files in the ledger, and the next run takes and removes those that it
can reach. One is in each stash, on the user's own file system. Where none is in reach, a new file is
placed with `link`, which cannot replace anything. A run with `--fresh` has no record of the old job's
locks, so a script also asks the heads if it has not for a second.

**Recovery.** The last two faults came from having a second, weaker mechanism for other machines: the
receipts. More kinds of receipt would have meant writing each rule twice. Instead each sync of the journal
also sends its new lines to the ledger. A lost machine then leaves what a power cut leaves, and that
recovery was already tested. Receipts remain for what needs content: a copied folder, or a lost stash.

**Large originals** stay on the user's file system alone. The stash is on the same one as the file, so
whatever loses the stash loses the updated file too, and the user has to supply the input again either way.

**When.** To overlap the master's start with the script's imports, recovery from elsewhere first waited
for the first call or the first file that Python opened. Compiled code that read an input before that saw
the last run's update: another wrong answer. It now happens as Tessel is imported, unless the job must be
new. Six runs of a one-task script on a running cluster took 0.84 to 1.08 s, against 0.92 to 1.51 s before,
on a loaded machine.

**Every step.** Killing the script after each of its system calls that change a file, about 100 in one
small program, failed in 7 of 200 cases, all with the home lost. In three it fell between moving a file
aside and leaving the placeholder, so that nothing said where the file had gone: **a wrong answer** in one.
A file is now linked into the stash and then replaced by its placeholder, so its path is never empty. A
folder can't be, so its line is synced first. In the other four a placeholder inside a kept folder made
that look edited. A second loss during recovery found one more fault in 260 tries: a folder counted as
the earlier run's after this one had made it again.
Another, 1 in 300, left a folder half restored, so a run now records what it is about to undo.
