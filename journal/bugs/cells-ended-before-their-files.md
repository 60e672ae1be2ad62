# Cells, and calls in a pool's worker, ended before their files were on disk

- **Found by** a model-run tester: `executed_notebook_loses_outputs`, `pool_ends_before_its_tasks`, `task_misses_edit_between_cells`,
  `cell_finds_output_that_was_deleted` and `tasks_read_outputs_deleted_between_cells`.
- **Showed:** `jupyter execute` left one to three of eight stores, with status 0. A pool's `with` block did the same. Tasks missed a
  person's edit of a finished cell's output.
- **Cause:** Files stayed pending until an exit handler, which hosts do not wait for.
- **Fix:** `Files.publish_done` puts them on disk, syncs them and takes them out of the table: at a cell's end, and after each call in any
  other host. One that cannot be published fails one cell, and holds up no other.
- **Cost:** A cell, or a call under pytest or at a prompt, waits for its files to be copied and synced. In those hosts a thread's call that
  follows any file output also waits for other threads' calls.
- **Test:** `tests/insight/test_notebook_files.py`, `tests/script/test_hosts.py`.
