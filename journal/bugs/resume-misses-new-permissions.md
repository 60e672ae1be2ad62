# A resume missed that an undeclared file had been made executable

**Found by** a model-run review of resumes.

**How it showed.** A task found `model.sh` not executable. After `chmod +x`, the resume kept that answer.

**Cause.** An undeclared read was compared by content alone.

**Fix.** A read has the file's mode, if the task tried to run it, or asked about it and its source files name
`X_OK`, `st_mode` or `which`, but not `chmod`. On a resume it is stale if the
owner's `x` differs. Other bits and times still do not count: `chmod -R g+w` or a copy would run every task again.

**Test.** `test_a_file_made_executable_runs_those_that_could_tell`, in `tests/undeclared/test_resume.py`.

**Cost.** One more field in a stored read. Older ones lack it, and are compared as before.

**Tried.** Counting any look at the file made a later `chmod +x` by the script run every done task again.
