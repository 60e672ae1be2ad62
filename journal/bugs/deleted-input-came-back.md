# An input that the user deleted came back

- **Found by** a model-run test of the script's files.
- **Showed:** A bad member was deleted after a stop, and the resume averaged it in.
- **Cause:** A missing path always got its original.
- **Fix:** If a sealed journal says that something was left there, the deletion stands, and the original is saved.
- **Test:** `tests/files/test_inputs_of_a_resume.py`.
- **Cost:** None.
