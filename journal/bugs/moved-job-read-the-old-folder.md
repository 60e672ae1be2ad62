# A moved job read the old folder

- **Found by** a model-run test of the operator's tools.
- **Showed:** A done task had written the forcing's absolute path into a namelist. After `--moved-from`, the model read the old folder.
- **Cause:** Calls are known without their folder, so that a job can move, though a task may put that folder's path in what it makes.
- **Fix:** A worker searches small outputs, links and values for the folder's path (`worker/rooting.py`). Such a task's record holds a hash
  of the folder, in the field for its context, and is not taken in another.
- **Rejected:** Stopping a task that reads under the old folder. A user's own namelist may name it on purpose.
- **Test:** `tests/resume/test_paths_of_the_old_folder.py`.
- **Cost:** One more read of each new output file of up to 64 kB. After a move, a task whose log names the folder runs again too.
- **Left:** A path in a larger or compressed file, an array, or an object of the user's class that only the next task reads, and tasks
  that release 0.3.1 or an earlier one did.
- **Since:** All of each file and encoded value is searched. A task that wrote 256 MB and was synced took 1.3, 1.3 and 1.4 s, against 1.2,
  0.6 and 1.2 s on 0.3.2, on a busy machine and with the undo log's cost included. For what no search finds, a task's use of the old folder
  stops the run, which offers to run the done tasks again or to go on (`master/moves.py`). Voiding only that task's ancestors was
  rejected: the script may have seen their results already.
