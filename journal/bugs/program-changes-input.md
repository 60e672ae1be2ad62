# A resume does not undo a program's change to an input (open)

**Found by** a model-run review of resumes.

**How it shows.** A task reads `restart`, `os.system("printf + >> restart")` adds to it, and a resume adds again.

**Cause.** No original is kept, since the script's hooks do not see what a program writes.

**Tried, and taken back.** The targets of a command's redirections, `tee` and `sed -i` were treated as the script's own
writes, if the job had read them. That undoes only a part of a program's work. After `model && echo 3 > leg`, the resume
put `leg` back but not the model's restart file, and ran every leg twice. A `>>` to a shared table took a colleague's row
out. Both are right when nothing is undone.

Keeping every file that a command names was rejected too: it copies large inputs, and would undo the user's edits to them.

**Test.** `program_changes_input`, among the open bugs. `tests/resume/test_programs_updates.py` has the cases that the
attempt broke.
