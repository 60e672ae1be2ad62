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
loans      large files that stand for versions, so that they need no copy
dates      modification times in program order
disk       every change made to the user's files
transaction  the job's undo log, and the ledger's note of it
ahead      the script's own changes, which run ahead of its tasks
siblings   the unfinished jobs of a batch array's other tasks
opened     the files that it has open
databases  the files beside an SQLite database
small_files  the short way to the disk for small, plain outputs
placing    a version's files, built and made durable
updates    the same, file by file, for a path that stays in its place
merge      single files, and who else uses them
displacing changing one of those, and nothing that another program has just put there
programs   those of the script's that are still running
followers  the script's open files, when a task renames them
renamed    hard links, likewise
rights     owners, groups and access lists
probes     small questions about paths, and what stands in the way of a change
history    the files as they were when a task failed
undeclared/  files that tasks use without declaring them
hooks      how the standard library is observed
watcher    the standard library's use of a path, as a sync
"""

from tessel.paths.facade import Files
from tessel.paths.scratch import sequential_scratch

__all__ = ["Files", "sequential_scratch"]
