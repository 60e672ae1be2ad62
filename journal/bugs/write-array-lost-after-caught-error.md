# A `Write` array was lost after a caught error

- **Found by:** a model-run test of values
- **Showed as:** A task raised before it filled its row, and each later use of the table raised that
  error again.
- **Cause:** The task had a blank, and the old version was dropped.
- **Fix:** The worker stores the blank as the task left it, and the script fills the unwritten items
  from its own memory. If an earlier write to that memory was still pending, the error stands.
- **Test:** `write-array-keeps-old-items-after-a-caught-error` in `tests/script/cases/side_effects.txt`
- **Cost:** A failed task's blank is stored.
- **Tried:** Making `Write` act as `ReadWrite` under a `try`. A model-run review showed that the
  contents of an `np.empty` array were then in the fingerprint, so a resume ran done tasks again. That
  was worse, and is undone.
