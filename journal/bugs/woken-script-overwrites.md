# A replaced script overwrote its successor's file

- **Found by** a model-run test of clients' histories.
- **Showed:** A paused script woke after another run had finished the job, and saved an old result.
- **Cause:** Only tasks' outputs were fenced.
- **Fix:** Before the script changes an existing file or starts a program, it asks the heads, if it has not within a second.
- **Test:** `tests/files/test_journal_faults.py`.
- **Cost:** One round trip a second at most. Such a line waits while the heads are out of reach.
