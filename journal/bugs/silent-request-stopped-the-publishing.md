# A silent request stopped the publishing between cells

- **Found by** a model-run tester.
- **Showed:** After an editor's silent request, an interrupted cell's output still `exists()` once the user had deleted it.
- **Cause:** The thread that publishes between cells was stopped by `pre_execute`, and started by `post_run_cell`. A silent
  request raises only the first.
- **Fix:** `pre_run_cell` stops it.
- **Test:** `test_an_interrupted_cells_files_are_left_to_the_user_as_its_tasks_end[True]`.
