# A `Write` array was lost after a caught error

- **Found by:** a model-run test of values
- **Showed as:** A task raised before it filled its row, and each later use of the table raised that
  error again.
- **Cause:** The task had a blank, and the old version was dropped.
- **Fix:** Under a `try` straight around the call, `Write` acts as `ReadWrite`.
- **Test:** `handlers/caught-call-keeps-what-it-left-unwritten` in `tests/conformance/cases`
- **Cost:** Such calls, which wait anyway, send the old contents, and unwritten items are not
  reported.
