# A compiled model forgets what an earlier task left in its variables (open)

- **Found by:** a model-run test of values in memory
- **Showed as:** `[run(1), run(2)]` gave `[1, 2]` for `heat += years`, where line by line it gives `[1, 3]`.
- **Cause:** Each task finds the model as it was loaded; see [State inside libraries](../state-inside-libraries.md).
- **Tried:** Running a task's first call in the script unless it calls a setter, and keeping all its calls there if that one
  changed the model. The answer was right. But the same script with `heat = years`, which is right today, went there too:
  six calls of a second took 6.1 s on three slots, against 2.6 s. Nearly every Fortran routine changes its variables, so
  most ensembles of a loaded model would run one member at a time, on the script's machine. That was not kept.
- **Not tried:** Running a call twice, with and without the state, as `--check` does. It repeats what the model does to
  servers and untracked paths in a run with no fault. Trapping reads would also find call counters and flags of a first
  use, so it could not refuse without stopping correct scripts.
- **Test:** `compiled_model_forgets_state` in `tests/open_bugs/scripts`, which is expected to fail.
