# A restart after an interrupt undid every finished cell

- **Found by** a model-run tester, in the fix of `shutdown-committed-lines-ahead.md`.
- **Showed:** Interrupt a cell, write any file in a later one, and restart. The next kernel undid all cells' files.
  An open log was enough, with no write.
- **Cause:** The shutdown asked whether any change had been made while any task was unfinished. But line by line an
  interrupted cell's calls are over, so no later cell is ahead of them.
- **Fix:** Only a change that follows a call of the same cell counts. An open file counts once it has been written to.
  IPython's own history does not: its thread made the first version of the test fail in 2 runs of 34.
- **Not done:** Where a cell does have such lines, the whole session is still undone. The log keeps one original of each
  file, from before the first cell, so it cannot go back to the start of the last.
- **Test:** `test_a_later_cell_is_not_ahead_of_an_interrupted_one`, in `tests/insight/test_notebook_files.py`.
- **Since:** A tester showed that this committed marks in a mapping, HDF5 or SQLite, whose writes change no size or time, and a later
  task's marker that the cell had read back. Now only a text file may be open, and such a read counts as a change.
  And a file that a cell had opened before the kernel's first call was never known to be open. That call now looks for them.
