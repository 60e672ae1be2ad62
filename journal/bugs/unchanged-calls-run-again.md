# Unchanged calls ran again on a resume

- **Found by** a model-run test of clients' histories.
- **Showed:** Tasks that took a `Generic` object or aligned records, or scratch files under another `TMPDIR`, gave another total.
- **Cause:** Fingerprints held cloudpickle's random id, padding bytes, and `TMPDIR`.
- **Fix:** The id is left out, and padding is zeroed. A scratch folder's name says how long `TMPDIR` is, so that fingerprints can leave it out.
- **Test:** `tests/resume/test_same_calls.py`.
- **Cost:** Record arrays with padding are scanned, and copied if it is not zero.
