# A read-only folder stopped the resume

**Found by** a model-run test of resumes, with an account that is not root.

**How it showed.** A run folder, or a folder in it, had been made read-only by the user, the script or a task. The resume
ended in a `PermissionError` from Tessel's stash.

**Cause.** Originals and leftovers keep their modes, and were moved and removed file by file.

**Fix.** `stashes.opened` makes the account's own read-only folder writable for such a step, and then gives its mode back.

**Test.** `tests/files/test_run_folders.py`.

**Cost.** A kill in that step leaves the folder writable by its owner.
