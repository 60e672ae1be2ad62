# A file that the script never used made a variable count

- **Found by** a model-run test of the fixes to resuming.
- **Showed:** A plotting helper beside the script read `DISPLAY`. From a new login, all done tasks ran again.
- **Cause:** An unreleased fix searched every Python file in the folder for variables.
- **Fix:** Only files that the script names, directly or through others, are searched.
- **Test:** `tests/resume/test_same_calls.py`.
- **Cost:** A module whose name is computed is not searched.
