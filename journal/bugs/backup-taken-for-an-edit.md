# A file from a backup of an unfinished job was taken for an edit

**Found by** a model-run test of resumes.

**How it showed.** The folder was put back from a backup made at step 5 of a job that had reached step 8. The resume
began from that file, and applied five updates twice.

**Cause.** Only the last version that the job had published was known.

**Fix.** The journal has the checksum of each. If the path holds one, the resume stops and names the original. It does
not go on, since a user may also choose an earlier restart file as a new start.

**Test.** `tests/resume/test_backups.py`.

**Cost.** A line of the journal for each published update. Of a file that the script itself rewrites, a version is noted
as the next replaces it, if it has at most 256 kB. Larger ones, and folders that differ in any file, are not recognised.

**Left.** A user who edits a file to exactly what the script once wrote there is stopped too. That edit and a `cp` from a backup
leave the same file and the same journal, and one needs the original while the other must stand. The message gives both ways on.
