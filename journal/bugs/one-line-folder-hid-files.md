# `isdir(d) or makedirs(d)` hid the user's files from a resume

- **Found by** a model-run review of resumes.
- **Showed:** Files that the user put in the folder after a stop were missing until the resumed run ended.
- **Cause:** A look on the line that writes is taken for a library's own. So the folder went away, as for a bare `makedirs`.
- **Fix:** A line that only asks for a folder and makes it counts as `exist_ok=True`.
- **Test:** `tests/resume/test_unseen_writers.py`.
- **Cost:** None.
