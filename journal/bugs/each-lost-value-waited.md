# Each lost value cost another minute

**Found by** a model-run test of the core.

**How it showed.** Both holders of five values died for good, and the script synced them one by one. They came after 60,
120, 180, 240 and 300 s.

**Cause.** The wait of 60 s was timed for each extent.

**Fix.** It is timed for each node, from when one of its values is first needed until it returns.

**Test.** `tests/simulator/test_absences.py`.

**Cost.** None.
