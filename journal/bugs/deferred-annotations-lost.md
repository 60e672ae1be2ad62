# Annotations that name something undefined were lost

- **Found by:** a model-run test of values in memory
- **Showed as:** On Python 3.14 a task found no annotations on such a class or function.
- **Cause:** They travel as values, and could not be worked out.
- **Fix:** A task that may ask for annotations gets a stand-in for `__annotate__`, with their texts and the values
  that are known.
- **Test:** `annotations-name-something-undefined` in `tests/script/cases/written.txt`.
- **Cost:** A forward reference in a task is only its text.
