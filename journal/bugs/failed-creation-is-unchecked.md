# A failed creation is not checked

- **Found by** a model-run tester.
- **Showed** as a `FileNotFoundError` that line by line does not raise, and a missing file.
- **Cause.** Probably the task's later `makedirs(exist_ok=True)` excuses every look at the missing folder.
- **Open.** See `failed_creation_is_unchecked` in `tests/open_bugs/scripts`.
