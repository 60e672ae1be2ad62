# A job that had moved, and was then lost, met its own folder

- **Found by** the promise check of 500 faults with one head, in one of the 21 jobs whose records were lost.
- **Showed** as `FileExistsError` from `os.makedirs`, when the job started again. Without the move, the folder is taken away first.
- **Cause.** Journals are filed under the job's name. A moved job keeps the name that it got in its first folder, and the job
  that replaces it gets one from the second, so it looked in the wrong place.
- **Fix.** A job whose name is not its folder's notes its command, folder and cluster at the top of its journal. Each run takes
  over the journals that match its own.
- **Test.** `tests/resume/test_run_folders.py`.
- **Cost.** A run reads the first three lines of every journal in `TESSEL_HOME`. Earlier releases' journals lack the line.
