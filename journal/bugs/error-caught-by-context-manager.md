# An error that a context manager caught still ended the run

- **Found by:** a model-run test of values
- **Showed as:** The script ran to its end, and exited 1 with an error that a context manager, or a
  `try` around a thread's result, had caught.
- **Cause:** An error from a use of a value was fatal unless a `try` was on that stack, since
  `hasattr` or a library may have swallowed it.
- **Fix:** Its traceback says where it stopped. If that is in a `try` of the user's, it is caught.
  Calls also wait under a catching context manager of the same file. An imported one does not catch.
- **Tried:** Counting any `with` that the error stopped in. A model-run review showed that it then
  swallowed the failure of a call made before the `with`, and the run ended with status 0.
- **Test:** `handlers/*context-manager*`, `handlers/try-around-the-result-of-a-thread` in
  `tests/conformance/cases`
- **Cost:** Calls straight under such a context manager wait.
