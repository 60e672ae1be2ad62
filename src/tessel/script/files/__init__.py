"""The script's files: which version each path holds, and when that reaches the disk.

describe   a call's path arguments, as workers need them
repeats    the same again, for paths that a site has passed before
table      the paths whose newest content is on the cluster
snapshots  the script's own files, as versions
names      from a spelling to the one real path
scratch    paths for intermediate files, and their lifetime
publish    from pending versions to the disk
showing    the same in the background, as tasks finish
hidden     what that puts on disk, and calls must not know of
staging    large versions, unpacked near their paths by nodes or the master
waking     taking a lock from a run that was stopped as it held it
loans      large files that stand for versions, so that they need no copy
dates      modification times in program order
disk       every change made to the user's files
run        the start and the end of a run
originals  the right to change files, and what is kept first
usage      what a resume needs to know of the run's uses of files
guards     which of the script's own changes go back, and which stand
creations  its new paths that no guard covers
branches   the lines that a look at a path can skip
rewrites   those changes, in the journal
rotations  the logs that handlers rotate
reruns     programs that run again, though the job has used up their inputs
works      what each read and left
sights     how that is seen
databases  the files beside an SQLite database
firsts     what first happened to each path
placing    a version's files, built and made durable
updates    the same, file by file, for a path that stays in its place
merge      single files, and who else uses them
programs   those of the script's that are still running
followers  the script's open files, when a task renames them
rights     owners, groups and access lists
journal    what was moved or overwritten, so that it can be put back
log        the journal's file, and its tables
sealing    the end of a journal
homes      where a job's journals are, and its lock
stashes    where old files wait
leases     a run's right to change files
siblings   the unfinished jobs of a batch array's other tasks
unrepeated what a run has left alone of earlier runs' changes
handles    the open files of a run that has lost it
recovery   undoing what earlier runs did
edits      whether a file that has changed since still holds a run's update
leftovers  what that displaces, until it is made again or goes back
uses       what a run did with a path before it wrote it
replay     whether a second run sees an original or a leftover
trail      the ledger's copy of the journal
receipts   the ledger's record of overwritten inputs, for a resume on another machine
history    the files as they were when a task failed
undeclared/  files that tasks use without declaring them
hooks      how the standard library is observed
watcher    the standard library's use of a path, as a sync
"""

from tessel.script.files.facade import Files
from tessel.script.files.scratch import sequential_scratch

__all__ = ["Files", "sequential_scratch"]
