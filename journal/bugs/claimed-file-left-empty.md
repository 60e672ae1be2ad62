# A file that the script claimed with "x" stayed empty after a resume

- **Found by** a model-run test of the operator's tools: `claimed_file_left_empty`.
- **Showed:** The script skipped members by catching the error of `open(name, "x")`, and stopped with one open. The resume skipped it.
- **Cause:** Such an opening had no guard, so no rule for markers applied.
- **Fix:** The attempt is a look, as it is for a folder or a link.
- **Test:** `tests/resume/test_claims.py`.
- **Cost:** That of any marker.
