# An exit handler emptied its file after Ctrl-C

- **Found by** a model-run test of the clients.
- **Showed:** An `atexit` handler opened the state file and used a result that was not synced. The file was left empty, and every resume failed.
- **Cause:** After Ctrl-C the job ends before the handlers run, so nothing kept the file, and the result could no longer be had.
- **Fix:** `script/start/half_written.py` copies what those handlers open anew, and puts back what was open when a result was refused,
  if that error ends the handler. What it had written is saved in `rolled-back`, and a new file that is not empty stays.
- **Tried first:** Putting back at every refusal. A model-run review's handler caught the error and saved the other results, and lost its file.
- **Rejected:** Running the handlers before the job ends. Ctrl-C would then wait for every task in one that starts a program or removes a folder.
- **Test:** `tests/resume/test_exit_handlers.py`.
- **Cost:** A copy of each such file. The state of the interrupted run is not saved, and the resume makes it again.
- **Left:** A handler that catches the error, or raises another in its place, leaves its file as it wrote it, even if that is empty.
