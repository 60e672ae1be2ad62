# A change made while a call read its file was lost

**Found by** a model-run test of the script's files.

**How it showed.** Another program appended to a 40 MB table as a call took it as a ReadWriteFile. 15 of 167 rows
vanished, with status 0.

**Cause.** The file was set aside with no comparison with what had been read.

**Fix.** It is compared before it is set aside, and again before its successor is published. The placeholder must also
be this job's own. A difference stops the run, and the file stays.

**Test.** `tests/files/test_sharing_folders.py`, `test_a_change_as_the_call_reads_the_file_stops_the_run`.

**Cost.** Two more system calls for each such file.
