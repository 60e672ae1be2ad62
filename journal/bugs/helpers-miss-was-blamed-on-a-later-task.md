# A helper's miss of a global was blamed on a later task

- **Found by** CI: `tests/files/test_late_writers.py::test_a_helper_cannot_go_on_without_a_global[settings.DEPTH]`, at `e88db417`.
- **Showed** as a stop with the wrong message. It said that `member` uses `settings.DEPTH`, which an earlier task's thread had asked for.
- **Cause.** `8997eedd` added a check for a task's use of a global that its code does not name, in the hook that also hears a helper's
  misses. It came first, and raised before the helper's own refusal was sent. The order of events plays no part.
- **Fix.** `639641da`: a miss that is a helper's goes to that refusal alone. The test is unchanged. It fails with that commit taken
  out, and passes ten times of ten with it.
