# A head from a backup had finished jobs undone

**Found by** a model-run test of the core under faults.

**How it showed.** A script updated a file each day. The only head came back from a backup of the first day, while the third day's job
was unfinished. The same command put the file back as on the first day, and exited with 0.

**Cause.** The heads offered the first day's job, whose marks the nodes had erased. The third day's journal was taken for that of a job
which the heads had lost, and undone, and then the old job's receipts were used.

**Fix.** If the folder's flag names another job whose journal is here, and this job's own journals were here and are gone, the
other is the later. The run stops before it changes anything, and goes on once the latest records are back.

**Cost.** None.

**Test.** `tests/resume/test_old_head.py`.
