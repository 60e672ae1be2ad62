# A run with another variable finished a stopped member's job

- **Found by** a model-run test of the operator's tools.
- **Showed:** `MEMBER=1` was killed, `MEMBER=2` ran to its end, and `MEMBER=1` then updated its file on top of its first half.
- **Cause:** They are one job, and finishing it deleted every original, also those that the finishing run never came to.
- **Fix:** A journal notes a digest of the variables that its script names, but for an allocation's. Originals, new paths and files' ends that a run with other
  values left, and that the finishing run has not touched, stay in the journal (`script/files/unrepeated.py`). The next run with
  those values finds it as it would a lost job's. A file that has changed since is dropped from it, so it stops no other member.
- **Rejected:** A job for each set of values. A variable may only say where to stop, and the run without it has to resume.
- **Tried first:** Giving that journal to the next run with any values, and keeping what the finishing run had only read. A model-run review
  stopped a spin-up, made a report from its state, and extended it. The extension started from the state before the spin-up. Now a run
  with other values passes the journal over, and nothing is kept of a stopped run whose work the finishing run has seen.
- **Test:** `tests/resume/test_runs_that_differ_by_a_variable.py`.
- **Cost:** Two new kinds of line in a journal. The stopped member's done tasks run again. `--fresh` gives up all that was kept.
- **Left:** A variable whose name is nowhere in the Python files, and a member that release 0.3.1 or an earlier one left stopped.
  Also a member that comes back with another value in any variable, or whose files the finishing run has read.
