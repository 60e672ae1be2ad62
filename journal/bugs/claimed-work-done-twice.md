# Work that the script had claimed was done twice

- **Found by** a model-run test of the fixes to resuming.
- **Showed:** The script claimed each member by a rename or a link, and a program added its row. A resume undid the claims, but not the rows.
- **Cause:** An unreleased fix undid moves and links unless a look guarded them. Here the failed attempt is the look.
- **Fix:** An attempt whose failure the script catches is a guard, as it is for `os.mkdir`.
- **Test:** `tests/files/test_inputs_of_a_resume.py`.
- **Cost:** A claim that stands waits for earlier tasks. A failure that another module catches is not seen.
