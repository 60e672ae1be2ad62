"""The script's files: which version each path holds, and when that reaches the disk.

describe   a call's path arguments, as workers need them
repeats    the same again, for paths that a site has passed before
table      the paths whose newest content is on the cluster
snapshots  the script's own files, as versions
names      from a spelling to the one real path
scratch    paths for intermediate files, and their lifetime
publish    from pending versions to the disk
dates      modification times in program order
disk       every change made to the user's files
merge      the same, for a path that cannot be swapped whole
journal    what was moved or overwritten, so that it can be put back
homes      where a job's journals are, and its lock
stashes    where old files wait
leases     a run's right to change files
recovery   undoing what earlier runs did
trail      the ledger's copy of the journal
receipts   the ledger's record of overwritten inputs, for a resume on another machine
history    the files as they were when a task failed
hooks      how the standard library is observed
watcher    the standard library's use of a path, as a sync
"""

from tessel.script.files.facade import Files
from tessel.script.files.scratch import sequential_scratch

__all__ = ["Files", "sequential_scratch"]
