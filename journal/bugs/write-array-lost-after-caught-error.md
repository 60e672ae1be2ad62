# A `Write` array was lost after a caught error

- **Found by:** a model-run test of values
- **Showed as:** A task raised before it filled its row, and each later use of the table raised that
  error again.
- **Cause:** The task had a blank, and the old version was dropped.
- **Still open.** Declare the array `ReadWrite`.
- **Tried:** Making `Write` act as `ReadWrite` under a `try`. A model-run review showed that the
  contents of an `np.empty` array were then in the fingerprint, so a resume ran done tasks again. That
  was worse, and is undone.
