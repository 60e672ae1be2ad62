# A resume did not undo a program's change to an input (partly open)

**Found by** a model-run review of resumes.

**How it showed.** A task reads `restart`, `os.system("printf + >> restart")` adds to it, and a resume adds again.

**Cause.** No original was kept, since the script's hooks do not see what a program writes.

**Fix.** The targets of redirections, `tee` and `sed -i` are kept if a task has read them, on two conditions. The command runs
only text tools that read no other file, so all its work is undone. And by the script's text, nothing that a run finds out can skip the line.

**Tried, and taken back.** The same without those conditions. After `model && echo 3 > leg`, the resume put `leg` back but not
the model's restart file, and ran every leg twice. Keeping every file that a command names was rejected too: it copies large
inputs, and would undo the user's edits to them.

**Still open.** Any other program, and any line that may be skipped. A program may keep its own progress in files that no task
reads, so neither undoing nor refusing is safe there.

**Cost.** A copy of each such file. A row that somebody else adds to it during the run is saved, and not kept in place.

**Test.** `tests/resume/test_programs_updates.py`.
