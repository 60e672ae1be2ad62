# A cell that was run again did not wait for an undeclared file

- **Showed:** A cell calls a task, and reads its undeclared file. Run again, it stopped the job.
- **Cause:** A line whose wait was needless waits no more, and a cell's second run has equal code. A wait also counted as needless if the writer had only happened to be done, while a later call was not.
- **Fix:** Each cell forgets which lines go on. A wait counts as useful if any call that the script had not yet waited for wrote the file.
- **Cost:** One more wait for such a line.
- **Test:** `test_a_cell_that_is_run_again_waits_for_an_undeclared_file_again`.
