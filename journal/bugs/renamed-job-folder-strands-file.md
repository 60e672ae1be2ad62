# A file stayed in the store when the job's own folder was renamed

- **Found by** a model-run tester: `folder_renamed_while_pending`.
- **Showed:** After a rename and Ctrl-C, the user's file was a dangling link, with no message.
- **Cause:** The search for its placeholder walked the folder's old name.
- **Fix:** The folder is found by its identity, and a file that cannot go back is named. Any that is still set aside when the store is emptied is saved.
- **Cost:** None.
- **Test:** `tests/undo/test_nothing_is_lost.py`.
