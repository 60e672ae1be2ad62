# Later cells' files waited for an interrupted cell, and `keep` took a kernel's away

- **Found by** a model-run tester: `cells_after_interrupt_lose_files`, `keep_removes_second_kernels_file`.
- **Showed:** After an interrupt, a finished cell's files never appeared, and a shutdown lost them. After two killed kernels,
  `TESSEL_RESUME=keep` moved the second one's file away.
- **Cause:** A cell's end published only up to the first unfinished task. A kernel that had looked for an earlier one's files passed for a
  mistaken analysis.
- **Fix:** A cell syncs its own declared files, and says that the rest waits. `keep` never withdraws a kernel that has changed files.
- **Cost:** A cell whose files need the interrupted task waits for it. Undeclared files still wait, with a notice.
- **Test:** `tests/insight/test_notebook_files.py`.
