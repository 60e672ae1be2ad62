# A resume without its stash applied updates twice

- **Found by** a model-run test of accounts and access.
- **Showed:** A colleague moved the stash away. The resume said that the input went back, and restored nothing.
- **Cause:** The journal had the last word even on originals that it could not reach.
- **Fix:** Those go to the ledger's receipts, which restore a small one or stop the run. So does an original that was purged from a stash that is still there. The notice counts only what was restored.
- **Test:** `tests/files/test_inputs_of_a_resume.py`.
- **Cost:** None.
