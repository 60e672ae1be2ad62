# A changed setting or package kept old results

- **Found by** a model-run test of the core.
- **Showed:** `WINDOW_DAYS` was changed, or a package was fixed and installed with the same version. Done tasks were skipped.
- **Cause:** The list of a login's variables had wide patterns, and packages counted by version alone.
- **Fix:** The patterns are narrower, and a variable that the script or its modules read by name always counts. A package's `RECORD` counts too.
- **Test:** `tests/resume/test_same_calls.py`.
- **Cost:** 20 ms at each start, with 112 packages.
