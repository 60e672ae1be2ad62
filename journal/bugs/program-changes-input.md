# A resume did not undo a program's change to an input

**Found by** a model-run review of resumes.

**How it showed.** A task read `restart`, `os.system("printf + >> restart")` added to it, and a resume added again.

**Cause.** No original was kept, since the script's hooks do not see what a program writes.

**Fix.** `commands.plainly_written` finds the targets of redirections, `tee` and `sed -i`. If the job has read one, it
is treated as if the script wrote it, markers included. A program that writes by other means is still not undone.

**Test.** `tests/resume/test_programs_updates.py`.

**Cost.** One copy of each such file.

**Tried.** Keeping every file that a command names was rejected: it copies large inputs, and would undo the user's edits
to them.
