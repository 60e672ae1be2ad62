# A backup made during a run held a dangling link (open)

**Found by** a model-run test of the operator's tools.

**Cause.** A file with a pending update is set aside, and a link stands in its place.

**Tried.** No code. A fix means changing how pending files are set aside.

**Test.** `backup_during_run_holds_links`, an expected failure.
