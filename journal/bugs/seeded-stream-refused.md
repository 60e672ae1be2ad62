# Tasks that drew from a generator which the script had seeded were refused

- **Found by:** model-run tests of values in memory
- **Showed as:** `np.random.seed(0)` at the top, and a draw in a task, stopped the run. So did Numba's generator, and a
  SciPy distribution's `random_state`.
- **Cause:** The stream's position did not travel, either way.
- **Tried:** Handing the position to a call whose text draws, waiting, and taking on where it left the stream. Plain scripts
  were right, and resumed. A model-run review then showed silent wrong answers: a field that a `functools.cache`, a
  `cached_property` or an imported module draws once was drawn again for each member. No rule closed all such ways, and a
  refusal is better than those. That is undone.
- **Fixed** later, [by running those calls in the script](one-seed-was-refused.md).
