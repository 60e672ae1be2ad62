# A later task's row was added after a failed run's files had gone back

- **Found by** the loss generator: seeds 310188 and 310903 of 310000 to 310999, on c57ca8d3 and a busy machine.
- **Showed:** After a task's failure, a log had member 0's row and member 2's. Line by line it has only the first. Thirty-six reruns of
  that script were right.
- **Cause:** A use of a file that waits for tasks lets later ones retire past a failure. The retirer was closed only after the files had gone back, so a task
  that ended in between still made its undeclared writes. The undo log's checksum of the rows showed that order.
- **Fix:** `Files.flush` stops the retirer before anything goes back.
- **Cost:** None.
- **Test:** `tests/failing/test_late_appends.py`, which forces the order.

The other seed of that thousand that was not right, 310570, was the checker's mistake. A full disk had left Tessel's draft of a folder, and
the checker took the draft's copy for a file's last path. Another job then overwrote the real file, as it does line by line, and the
resume removed the draft. The checker now prefers a user's path.
