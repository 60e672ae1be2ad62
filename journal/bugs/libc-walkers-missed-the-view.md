# `fts` and `wordexp` walked the disk in a task

- **Found by** a model-run tester (`fts_gives_private_paths`, `wordexp_misses_tasks_files`).
- **Showed** as paths in the node's work folder, and as patterns that missed the task's own files.
- **Cause.** Both call libc's inner functions, which no preloaded library can replace.
- **Fix.** In a task, `intercept/traversals.c` does the whole walk through the view. `intercept/words.c` hides the wildcards from
  libc's `wordexp`, and matches them afterwards.
- **Cost.** None.
- **Test.** `tests/files/cases/walkers.txt` compares both with libc's.
