# A resume rolled back a file that was only named to a program

- **Found by** a model-run test of the fixes to resuming.
- **Showed:** A corrected namelist was ignored, a log that `grep -i` had searched lost lines, a `>>` manifest lost rows, and `gzip` failed in every resume. A key given with `-i` was copied to the ledger.
- **Cause:** An unreleased fix guessed from a command's words which files a program changes, and undid those without its other effects.
- **Fix:** The guess is removed.
- **Test:** `tests/files/test_inputs_of_a_resume.py`.
- **Cost:** An older bug is open again: a program's change to an input is not undone, so a resume starts from the changed one.
