# Compiled code changed the directory unseen

**Found by** a model-run review of the code.

**How it showed.** Two calls wrote out.txt in two folders, and the second was taken for the first.

**Cause.** Resolved names were forgotten only on Python's own events.

**Fix.** Each call asks the kernel for the directory.

**Test.** `tests/files/cases/publishing.txt`, `compiled-code-changes-the-directory`.

**Cost.** One system call for each call with relative paths.
