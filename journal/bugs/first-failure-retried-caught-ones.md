# A first failure after a kill had caught failures tried again

- **Found by** a model-run tester.
- **Showed:** The third run took another branch.
- **Cause:** A killed run counted as one that had failed.
- **Fix:** The ledger notes how far the last failed run got.
- **Cost:** After a kill, one more run must fail before a caught failure is tried again.
- **Test:** `tests/resume/cases/first_failure_redoes_caught_failures.sh`.
