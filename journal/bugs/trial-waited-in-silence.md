# A job that waited for nodes in a trial did not say so

**Found by** a model-run tester, with `trial_waits_in_silence`.

**It showed as** a hang with no notice.

**Cause.** Only tasks counted as unfinished work.

**Fix.** A trial counts too: for that notice, for a node with no room, and as work under way on full disks.

**Cost.** None.

**Test.** `test_a_trial_waits_for_nodes_and_says_so`, in `tests/residue/test_private.py`.
