# A full `TESSEL_HOME` left dangling links

- **Found by** a model-run test of the script's files, and a review.
- **Showed:** After Ctrl-C, 153 of 200 files stayed links. Half a line in the journal also counted as logged.
- **Cause:** Sealing stopped at the first line that it could not write, and the count from `os.write` was ignored.
- **Fix:** Files go back even if nothing can be logged. A line is written whole or raises, and the next starts on its own line.
- **Test:** `tests/files/test_journal_faults.py`.
- **Cost:** None.
