# A restored cluster's run deleted its own journal

- **Found by** a model-run test of the operator's tools.
- **Showed:** After a cluster was put back from a copy, Ctrl-C left dangling links.
- **Cause:** The epoch was used again, so two runs' journals had one name.
- **Fix:** A journal's name is always later than any of its job's in that home.
- **Test:** `tests/files/test_journal_faults.py`.
- **Cost:** None.
