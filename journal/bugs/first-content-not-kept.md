# A resume lacked the first content of files that the script had used up

- **Found by** a model-run test of the client's resumes.
- **Showed:** Old rows or years were lost, or updates came twice, after the script had:
  1. added to a table, and then moved, sorted or removed it;
  2. had a program merge, pack or convert files, and then removed or replaced them;
  3. touched a file before it read and rewrote it;
  4. truncated a file that it had opened with `"a+"`, or attached a database.
- **Cause:** A file counted as the job's input only if its change time was older than the run, and Python had read it.
- **Fix:** (1) The original is the file up to where the job found its end. (2) A path that a command names counts as read. If there is
  no room to keep it, a resume stops before the program, which would overwrite the only copy. (3) A touch is no change. (4) Both are
  found in the script's text.
- **Test:** `tests/resume/test_script_files.py`.
- **Cost:** Files that a program was given, and the script removed, take their room until the job ends.
- **Taken back:** Restoring removed files for any program. A model-run review showed that `tar r` then added them twice, and that `df .`
  blocked a resume. So only commands that are known to make their output anew count, and other programs' inputs can still be lost.
- **Since:** `if exists("out"): rename("out", "out.bak")` stood if it took 2 s, so a resume overwrote the backup. Time no longer counts there.
- **Tried and failed:** Keeping (1) where markers stand. A skipped member's row then went with the original.
- **Still open:** (1) where markers stand or another job appends. Files that the program itself removes, or finds by itself. A database
  whose name is not written in the `ATTACH`. A `RotatingFileHandler`'s renames, since handlers run on any thread, with the hooks off.
