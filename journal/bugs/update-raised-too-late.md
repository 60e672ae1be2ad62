# An update's error came after later tasks

**Found by.** A model-run tester, with `task_cannot_catch_its_update`, `fails_later_error_hides_updates_error` and
`fails_later_files_outlive_updates_error`.

**How it showed.** A task's `try` caught nothing, later tasks left their files, and a later error ended the run.

**Cause.** The update raised in a replay, whose ticket came up to 32 calls later.

**Fix.** A task first tries each update of a numeric array or a plain container on a shadow, and so raises the error
itself. Any other log is replayed straight after its call, and under a `try` such a call runs as `ReadWrite`. See [the
decision](../proving-accumulate.md).

**Test.** The cases of those names in `tests/conformance/cases/accumulate.txt`, with
`missing-key-stops-later-files-and-output` and `wrong-shape-stops-the-task-itself`.
