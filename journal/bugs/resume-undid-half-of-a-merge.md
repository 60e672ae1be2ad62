# A resume undid half of a merge

- **Found by** a model-run review of the fixes in `first-content-not-kept.md` and `program-changes-input.md`. 0.3.0 was right.
- **Showed:** A program added an inbox's rows to a table, and the inbox was emptied. A resume put back the table but not the inbox, and
  lost the rows. After `cat table inbox/* > new; mv new table` it put back only the inbox, and doubled them.
- **Cause:** Those fixes judged each file alone. To undo a program's work is right only if all that it read is there again.
- **Fix:** Narrower rules. An edit goes back only if its command reads no other file. A replaced file goes back only if it was the one
  input of a known converter, or if files that were packed with it go back. Otherwise, removals of those stand from then on.
- **Test:** `tests/resume/test_script_files.py::test_a_table_gets_the_rows_of_an_inbox_once`.
- **Cost:** As in 0.3.0, a resume repeats `cat part >> input`, and a conversion by any other program.
- **Kept:** If the script adds to a file and rewrites it, and the user adds a row after the stop, the resume is refused. 0.3.0 went on,
  which was right if the rewrite dropped repeats, and silently doubled rows if it only sorted them.

A rehearsal of CI failed on Python 3.14, which reports a program's start twice. The second report lists the paths at which the
program may be, and one was taken for a second input. Those paths are now left out.
