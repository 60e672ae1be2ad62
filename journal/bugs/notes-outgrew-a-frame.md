# A job with many outputs could not be resumed

**Found by** a model-run test of large jobs.

**How it showed.** Every resume stopped with "a Ready message of 294257683 bytes is over the limit".

**Cause.** All the ledger's notes went to the script in one frame, and each note came from it in one.

**Fix.** Notes travel in pieces of 8 MiB, both ways. It costs one more message for each note.

**Test.** `tests/resume/test_long_notes.py`.
