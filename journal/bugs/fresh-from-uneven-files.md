# `--fresh` started from files of two moments

- **Found by** a model-run test of the operator's tools.
- **Showed:** Two files with the same updates ended as 115 and 110.
- **Cause:** One had been synced, and the other's pending updates were dropped at the kill.
- **Fix:** The journal notes the order of updates. If a later one is on disk without an earlier one, `--fresh` stops once and gives both ways on.
- **Test:** `tests/files/test_inputs_of_a_resume.py`.
- **Cost:** One more unsynced line for each update that is set aside or published.
- **Since:** The same case gave 115 and 114 in half its runs. 105 and 104 are what a run line by line leaves between its two
  calls, but the script had also written a later marker. So the script's write of a file that it has looked at counts as a later update.
- **Rejected:** Stopping for any pending update, or any later write of the script's. Nearly every Ctrl-C would then need `--fresh` twice.
