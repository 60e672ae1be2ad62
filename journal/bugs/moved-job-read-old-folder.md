- **Since:** All of each file and encoded value is searched. A task that wrote 256 MB and was synced took 1.3, 1.3 and 1.4 s, against 1.2,
  0.6 and 1.2 s on 0.3.2, on a busy machine and with the undo log's cost included. For what no search finds, a task's use of the old folder
  stops the run, which offers to run the done tasks again or to go on (`master/moves.py`). Voiding only that task's ancestors was
  rejected: the script may have seen their results already.
