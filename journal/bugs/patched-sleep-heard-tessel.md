# Tessel's threads called the script's patch of `time.sleep`

- **Found by** a model-run tester: `patched_sleep_is_called_by_runtime`.
- **Showed:** A mock counted thousands of pauses for one.
- **Cause:** They looked it up in the shared module.
- **Fix:** They use a copy of that, `system/own_time.py`. Binding the function at import would keep a mock that was active at the first
  call.
- **Cost:** None.
- **Test:** `patched-sleep-hears-only-the-script` in `tests/conformance/cases/process.txt`.
