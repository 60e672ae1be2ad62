# A task's copy of a file was a second file

- **Found by** a model-run tester (`large_database_is_read_only`, `large_file_loses_programs_output`,
  `open_log_misses_programs_lines`, `mapping_misses_own_writes`, `rank_misses_other_ranks_write`,
  `open_file_misses_programs_write`).
- **Showed** as SQLite calling a database of 1 MiB read-only, a program's lost output, and readers that missed a write by the same
  task.
- **Cause.** The first write copies an undeclared file. The copy had another inode, and only the writer's descriptors moved to it.
  libc's standard streams never caused a copy.
- **Fix.** The copy shows the old inode. A lent file is copied as it becomes a standard stream. If a mapping or another of the
  task's processes still has the disk's file, the call runs again with a copy from the start (`intercept/copies.c`).
- **Cost.** Such calls run twice, and are sent the whole file. The task's processes are searched for each file that it reads
  and then changes. On several nodes they cannot be, so any such update in place runs twice.
- **Test.** All in `tests/undeclared/cases/one-file.txt`.
- **Still missed.** A reader on another node while the file is emptied or renamed. A first attempt that waits for ever for the
  bytes that it cannot see.
