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

**Since.** A model-run review showed that what such a kernel wrote was undone by the next, as the work of a stopped run. A kernel
that made no call and shuts down cleanly now gives up the originals of the files that it changed, and of no others. A cell may also
rewrite a file that only tasks had updated, which was refused as a second update. The test is
`test_what_a_kernel_with_no_call_writes_stands`. If that kernel is killed too, its writes go back, as any killed kernel's do.

A model-run test of the clients then showed two of the cases left. A listing now starts the job if the flag names an input that has
gone. The test is `test_a_restarted_kernel_lists_its_inputs_as_the_first_did`.

**Tried and taken out.** Copying a file that cells read and write anew before the first call, and making the copy its original. A
model-run review edited a settings file that way, once. After a kill, the model's cell read the old settings. That cell's read and a
conversion's look the same when they happen. The test is `test_a_restarted_kernel_sees_an_edit_from_before_the_first_call`.

**Still left.** Conversions in place, appends and databases that are opened before the first call, and new stores and datasets. Starting the job at a cell's
first write was rejected: the edits of a kernel that never calls a task would go back after a kill. So was taking a cell's new paths
away on a resume. Cells have no lines to be known by, so one that only reads yesterday's store would not find it either.
