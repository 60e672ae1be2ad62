# Others' rows were deleted, or took a header's place

- **Found by** a model-run tester: `added_rows_are_deleted`, `resume_drops_header_of_shared_table`, `resumed_member_drops_header`.
- **Showed:** A row that the user added was gone. A shared table had no header.
- **Cause:** Others' rows stayed in a table that the job had begun, where its first `open` emptied them or took them for a header.
- **Fix:** They leave with the table, and follow the next run's rows. If their own job is unfinished they stay, or the run asks. Rows that were to stay and are missing at the end are saved.
- **Cost:** Those rows are out of sight while the resume runs.
- **Test:** `tests/undo/test_nothing_is_lost.py`.
