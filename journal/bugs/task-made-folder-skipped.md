# A resume skipped a member whose folder a task had made

- **Found by** a model-run test of the script's files.
- **Showed:** The script tested for the folder, found the half-filled one, and left the member unfinished.
- **Cause:** Folders made for outputs were never undone.
- **Fix:** One that the script looked for counts as created, unless the script itself had removed it.
- **Test:** `tests/files/test_inputs_of_a_resume.py`.
- **Cost:** None measured.
