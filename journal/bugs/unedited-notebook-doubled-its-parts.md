# A notebook that is run again unedited gets back the killed kernel's parts

- **Found by** a model-run tester. 0.4.0 is right.
- **Showed:** Files with random names returned beside the new ones: five parts, not three.
- **Cause:** Nothing says which cells a kernel will run, so each counts as an edit of the last.
- **Tried, and taken out:** A kernel noted a digest of each cell. If it had run all of a killed one's cells, in order and with no failure, that
  one's leftovers were saved, as for an unedited script. That mended the case. But a tester showed that the same cells can do other work: by
  another answer to `input()`, an outside file read before the import, a failing `!` line, or a slower thread. Finished files then no longer returned.
- **Rejected:** Saving whatever lies beside a new file. A kernel that only draws a figure would then take away the last one's results.
- **Test:** The bug is open, as `unedited_notebook_doubles_parts`. `test_a_file_returns_if_the_same_cells_do_other_work`, in
  `tests/insight/test_notebook_files.py`, fails with that fix.
