# Programs that 0.4.0 had recorded were replayed unasked

- **Found by** a model-run tester (`redo_replays_old_program`).
- **Showed** as a stale output after a link or `PATH` had changed, even with `--old-results redo`.
- **Cause.** Recordings had gained looks, and kept their format's number.
- **Fix.** The number is 2. One of 0.4.0 is replayed only under `--old-results take`, which holds for later runs.
- **Cost.** Otherwise those programs run once more.
- **Test.** `tests/resume/test_recorded_programs.py`.
