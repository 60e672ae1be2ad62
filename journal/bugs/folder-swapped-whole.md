# A pending folder was swapped for a copy

**Found by** model-run tests of the script's files and of shared clusters.

**How it showed.** A terminal's saved file, a log written through tee and 99 of 100 lines of a colleague's running
model were gone, with status 0. Unpacking a tar file into the folder lost ten old files. A colleague's subfolder ended
up in the user's stash, and wedged every later run.

**Cause.** The folder was renamed into a stash, and a new tree took its place. Whoever had anything open there went on
in the old one.

**Fix.** A folder stays in its place. `updates.py` compares what the call read, what the tasks left and the disk now,
and replaces only what the tasks changed. A file that both changed stops the run before anything is touched. A file
that a process holds open for writing is overwritten in place.

**Test.** `tests/files/test_sharing_folders.py`.

**Cost.** A folder's original is now a copy, not a rename. Its files are read once more at the call, and compared when
it is published. Other programs see the old content while the write is pending, and not a dangling link.

**Since.** Daemons count too: see `daemon-read-old-folder.md`.

**Rejected.** Leaving it at that: a pool that the script had started then read the old content silently. So such a call
waits while a program of the script's runs. Trusting stamps to say which files are unchanged: a copy that keeps times
leaves none.
