# A name that a task made and moved was not checked

- **Found by** a model-run tester (`file_made_and_moved_is_unchecked`).
- **Showed** as a cold start, though an earlier task had left a restart file.
- **Cause.** Any name that was made exclusively and then removed counted as temporary, and its reads were dropped.
- **Fix.** Only names from `tempfile` and `mkstemp` count so. Any other must have been free.
- **Cost.** A sync of such a task waits for earlier ones, as after any undeclared read.
- **Test.** `a-file-that-is-made-and-moved` in `tests/undeclared/cases/dependence.txt`.
