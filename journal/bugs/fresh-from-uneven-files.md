# `--fresh` started from files of two moments

- **Found by** a model-run test of the operator's tools.
- **Showed:** Two files with the same updates ended as 115 and 110.
- **Cause:** One had been synced, and the other's pending updates were dropped at the kill.
- **Fix:** The journal notes the order of updates. If a later one is on disk without an earlier one, `--fresh` stops once and gives both ways on.
- **Test:** `tests/files/test_inputs_of_a_resume.py`.
- **Cost:** One more unsynced line for each update that is set aside or published.
