# A failed step lost a notebook's state

- **Found by:** a model-run test of values
- **Showed as:** After a `ReadWrite` task raised, every later cell that used its object raised the
  same error.
- **Cause:** The object stayed on the failed version, and calls built on that have no output.
- **Fix:** A cell in which a task's error was raised ends by giving objects what tasks left in them.
  An object is still lost if the same cell passes it to another writing call after the failed one.
- **Test:** `tests/insight/test_notebook_errors.py`
- **Cost:** Such a cell fetches all written objects.
