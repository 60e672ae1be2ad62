# A handler that ends in `raise` never ran

- **Found by:** a model-run test of values
- **Showed as:** With a `try` straight around a call, a handler that skipped known errors and raised
  the rest never ran, and the run failed.
- **Cause:** Any handler whose last statement was a bare `raise` was taken not to catch, so the call
  did not wait.
- **Fix:** Only a handler whose first statement is a bare `raise` is passed over.
- **Test:** `handlers/handler-that-*` in `tests/conformance/cases`
- **Cost:** Calls straight under such a `try` wait.
