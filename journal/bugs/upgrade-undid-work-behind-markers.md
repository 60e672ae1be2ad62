# An upgrade undid the work behind done-markers

- **Found by** a model-run tester (`upgrade_undoes_work_behind_markers`).
- **Showed** as two years missing from a restart file, with status 0.
- **Cause.** The journal of 0.2.0 has the restart file and not the markers. Only files that the new run changed were doubted.
- **Fix.** If the run has found a file from the old job's time, that the journal lacks and that it did not make again, it is
  undone. The old job's files go back, and it asks.
- **Cost.** It also asks about an input that was edited in that time, and only at the run's end. Done tasks stay done.
- **Test.** `tests/resume/test_old_journals.py`.
- **Found later, by reading.** A marker folder of 0.2.0 that held a noted file was not doubted, so the run skipped its work and did not ask. Now a folder is
  let off only if the new run has changed something in it.
