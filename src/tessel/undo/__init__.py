"""A job as one transaction on the script's files.

A resume undoes every change that the job's processes made to files, and then runs the script. The
observer in `intercept` notes each change and keeps what it destroys. This package decides what to
do with that. It never reads the user's source, and never asks what a change was for.

Terms
    old, new      A file or folder is old if it was there when the run began.
    log           A run's records of its changes, in order. See `records`.
    before-image  An old file's inode or bytes, kept when a change would have destroyed them.
    store         A hidden folder, on each file system, for logs, before-images and leftovers.
    ledger        Not ours: the heads' list of done tasks. It holds a run's `token`.
    index         A job's list of its runs, and their states. See `jobs`.
    flag          A note on the working directory that names the job's store. See `flags`.
    seal          How the changed paths were when a run's last process had gone.
    stranger      Anyone who is not a process of the run.
    leftover      What a run left at a path, and an undo has moved into the store.

Invariants
    1.  A before-image and its record are durable before the change is made. For `asides`, the
        change is its own record.
    2.  A before-image or leftover lies on its file's own file system.
    3.  The index and the flag are durable before a run's first change, and the flag stays until
        the commit. A run that meets a flag or a token, and not that log, changes nothing.
    4.  A run is sealed only when none of its processes can change a file any more, and is undone
        only when it is sealed.
    5.  At most one run stands, and it is the only one that a resume undoes.
    6.  All of a run is undone, or none of it. Only the user can choose otherwise.
    7.  All reasons to refuse are sought before the first change of an undo.
    8.  An undo follows a plan that is durable before it starts, and never changes. The plan has
        phases. Any part of a phase can be repeated, and it is durable before the next begins.
    9.  An undo destroys nothing, so it can be reversed. The same plan does that.
    10. A stranger's change is never undone unasked. A stranger's rows stay.
    11. A leftover is deleted only at the commit, and only if its path holds all that it does, or
        the script has since removed that path. Otherwise it returns to its path, or is saved.
        See `footprints`, `analyses` and `members`.
    12. Once the index says that a job is finished, no run of it is undone.

The states of a run, in the index

                 +----------------- `applying.redo` -----------------+
                 v                                                   |
    (`begin`)  STANDS ---> UNDOING ---> UNDONE ---> REDOING ---------+
                 |         `applying.undo`
                 +-------> KEPT

    STANDS   Its changes are on disk. It may be running, or not yet sealed.
    UNDOING  Its plan is partly carried out. The next run finishes that first.
    UNDONE   The files are as it found them, and what it left is in the store.
    REDOING  Its undo is partly reversed, as for `--keep`. The next run finishes that first.
    KEPT     The user chose to go on from its files, so a later undo goes back only to those. It
             stands again if the runs after it have changed nothing, or if it was kept for another
             script than its own and the next one.

A job is open until `Run.commit` marks it finished. Then its leftovers return or are saved, its flag
comes down and its stores go. If that is cut off, the next run completes it, and says so.
"""

from tessel.intercept.observer import paused
from tessel.undo.analyses import Analysis
from tessel.undo.asides import PLACEHOLDER, is_placeholder, placeholder_for
from tessel.undo.choices import Choice, Refused
from tessel.undo.jobs import Job
from tessel.undo.neighbours import updated_by
from tessel.undo.opening import adopt, begin, discard, folder_of, is_open, live_run, reopen
from tessel.undo.running import Run
from tessel.undo.steps import Unwritten

__all__ = [
    "PLACEHOLDER",
    "Analysis",
    "Choice",
    "Job",
    "Refused",
    "Run",
    "Unwritten",
    "adopt",
    "begin",
    "discard",
    "folder_of",
    "is_open",
    "is_placeholder",
    "live_run",
    "paused",
    "placeholder_for",
    "reopen",
    "updated_by",
]
