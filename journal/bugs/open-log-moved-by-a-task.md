# Lines were lost after a task moved an open log

**Found by** a model-run test of the fixes to publishing.

**How it showed.** A task renamed the script's open log, or its folder. Later lines were lost, or went to the wrong file.

**Cause.** A rename reaches the disk as a new file and a removal, and the script still holds the removed file.

**Fix.** A call on a path in which the script has a file open for writing says so, outside its fingerprint. The worker holds an `O_PATH`
descriptor on each file there, and its note says where each went. Once the outputs are on disk, the script points its own descriptors at the
new paths. A file that was removed or replaced is no longer written in place.

**Test.** `tests/files/test_folders_in_use.py`.

**Cost.** Up to 256 descriptors during such a call, which waits anyway.

**Tried first.** Guessing the rename from names and content, and refusing the call. That missed a log that was rewritten and renamed, and refused
a copy followed by a truncation, and the removal of an empty `run.log` beside a new `run.csv`. Comparing inode numbers fails since a new file
reuses a removed one's, and a second link would make `gzip` refuse the file.

**Left.** The guess remains where a descriptor cannot follow: the file is mapped or a database, a program of the script's is running,
it is not among those 256, or an older release ran the task.

**Since.** A model-run review found that a resume left a new log under both names: the rows that it had cut off were put back, as the file seemed
not to have been written again. They now go to `rolled-back` if the run has appended there and the file has gone. They still return if the task
leaves an empty file in its place.

A locked log could not follow, so one that a task rewrote and renamed lost its later lines. The script now reads its locks from `fdinfo`, and takes
them again on the new file (`test_an_open_log_takes_its_lock_along`). If another program has locked that first, the run stops.
