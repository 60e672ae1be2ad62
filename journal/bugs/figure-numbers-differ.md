# A task's figures did not count on from the script's

- **Found by:** a model-run test of values in memory
- **Showed as:** `plt.figure().number` was 1 in a task, and 2 line by line.
- **Cause:** Each process numbers its own figures.
- **Fix:** The script already follows which figures would be open. A call whose text reads a figure's number
  is handed their numbers.
- **Test:** `figures-count-on` in `tests/ambient/cases/handed.txt`.
- **Cost:** While figures may be open, such a call waits for earlier tasks, unless it follows a call from the same line of a task that closes figures.
- **Left:** `get_fignums`: a model-run review showed that it made correct scripts serial. The script's own numbers after a task has left a figure open. A task that draws on another's figure is still
  refused: the figure would have to travel after every task that leaves one, since nothing shows that a later one wants it.
