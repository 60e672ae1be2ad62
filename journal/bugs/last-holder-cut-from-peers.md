# A value's last holder was cut from its peers, and readers were tried for ever

**Found by** a model-run test of the core under faults.

**How it showed.** One holder died, and the other could reach only the script. The job stood still for as long as the cut lasted.

**Cause.** The holder counted as in reach, so lineage never began its 60 s.

**Fix.** For a task's input, holders that are cut off do not count. The script's own syncs still use them.

**Cost.** If the cut outlasts 60 s and the task is not repeatable, the job now stops, resumably, where it waited.

**Test.** `tests/simulator/test_absences.py`.
