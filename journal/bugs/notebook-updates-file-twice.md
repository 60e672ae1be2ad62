# A restarted notebook went on from the file that it had rewritten

**Found by** a model-run test of the clients.

**How it showed.** Cells read a restart file, called a task and wrote the file anew. After the kernel was killed, the
same cells advanced the file again.

**Cause.** A notebook's job starts at its first call. It never saw the read, and put nothing back before it.

**Fix.** `script/start/early_reads.py` notes what a named notebook's cells read from `import tessel` on, and reports
that as the job starts. A read starts the job itself if the folder's flag says that the job may have overwritten that
file. If such a kernel makes no call, the job stays unfinished.

Starting every job at the import would break notebooks that set `TESSEL_CLUSTER` or change folder in a later line.

**Left.** Reads before the import, listings and `exists`, hidden files, and a file that is also written before the
first call.

**Test.** `test_a_restarted_kernel_puts_back_what_it_read_before_its_first_call` in `tests/insight/test_notebooks.py`.

**Cost.** A few system calls for each file opened before the first call.
