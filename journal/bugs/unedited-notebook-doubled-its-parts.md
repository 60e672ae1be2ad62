# A notebook that is run again unedited gets back the killed kernel's parts

- **Found by** a model-run tester. 0.4.0 is right.
- **Showed:** Files with random names returned beside the new ones: five parts, not three.
- **Cause:** Nothing says which cells a kernel will run, so each counts as an edit of the last.
- **Tried, and taken out:** A kernel noted a digest of each cell. If it had run all of a killed one's cells, in order and with no failure, that
  one's leftovers were saved, as for an unedited script. That mended the case. But a tester showed that the same cells can do other work: by
  another answer to `input()`, an outside file read before the import, a failing `!` line, or a slower thread. Finished files then no longer returned.
- **Rejected:** Saving whatever lies beside a new file. A kernel that only draws a figure would then take away the last one's results.
- **Narrower fix:** The digests are back, but the same cells are not enough. A leftover is saved only if they have also made a file whose path differs just by a UUID,
  or by a time that lies within the runs (`undo/cells.py`). Such names were sure to differ, so they are no sign of other work. To take any long token for one would catch a date that was typed in.
- **Cost:** If the same cells get other UUIDs from outside, as the names of their inputs, the killed kernel's files are saved and named, where they used to return.
- **Left:** Other names by chance, such as a process's id: `unedited_notebook_doubles_parts`.
- **Test:** `test_a_part_that_the_same_cells_make_again_does_not_return` and `test_a_file_returns_if_the_same_cells_do_other_work`, in `tests/insight/test_notebook_files.py`.
