# Tasks that drew from a generator which the script had seeded were refused

- **Found by:** model-run tests of values in memory
- **Showed as:** `np.random.seed(0)` at the top, and a draw in a task, stopped the run. So did Numba's generator, and a
  SciPy distribution's `random_state`.
- **Cause:** The stream's position did not travel, either way.
- **Fix:** A call whose text is sure to draw, and does not seed, is handed the position, which joins its fingerprint. It waits, and
  the script takes on where the task left the stream (`script/ambient/relays.py`, `ambient/handed.py`). After a first call that
  drew nothing, a task's calls are handed nothing. A job that 0.3.1 or earlier began keeps its old calls.
- **Test:** `tests/ambient/cases/handed.txt`, `tests/ambient/test_handed.py`, and ten cases that were marked as refused.
- **Cost:** Such a call waits for all earlier tasks, with a notice.
- **Left:** Still refused are a draw that the text does not show, one in a branch, one from a stream that a
  task seeded, and one behind a failure that the script has yet to meet.
- **Rejected:** Running such calls in the script. They would lose their limits, and run again on a resume.
- **Tried:** Handing the stream to the first two calls of any task that may draw. A model-run review showed that correct
  scripts with `if noise:` then took three waves for one, and with a seed from the clock ran those calls again on a resume.
