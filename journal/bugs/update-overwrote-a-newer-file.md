# `cp -u` overwrote a newer file

- **Found by** a model-run tester (`update_overwrites_newer_file`).
- **Showed** as the script's file replaced by an earlier task's pending one, with status 0.
- **Cause.** A process was taken to compare only the times of files that it did not open.
- **Fix.** If one of the files whose status it took is then written, all of them count. A first try, in the rule for undeclared files alone,
  did not see the pending file.
- **Cost.** A plain `cp` over a file that the script wrote after the source's call runs twice too. So can one over an earlier
  task's undeclared file: a model-run tester's chain of 8 such calls ran 35 times, against 19 before (one run each).
- **Test.** `an-update-spares-a-file-that-the-script-wrote-after-a-pending-one` in `tests/files/cases/times.txt`.
