# A lost result was remade from a later state of its file (partly fixed)

**Found by** a model-run test of the core.

**It showed as** a job that stopped in every run, and needed `--fresh`, after both copies of a result were lost. Its task was
repeatable, but read an undeclared file that had since been rewritten.

**Cause.** Lineage runs a task against the disk as it is now, and revoked nothing after a loss, since the nodes might return.

**Fix.** If the group used undeclared files, and every node that may have had the lost values has said that it does not, the stop
revokes the group and the other lost calls of its functions (`Lineage.give_up`). The resume does them anew, with each file as it then was.

**Cost.** One stop, and the work that depends on those calls. If such a task is also random, the resume has a new value, as the message says.

**What remains.** While a node that may have the value is away, nothing is revoked: a random result could still come back, and the master
cannot tell chance from a changed file. Starting the node again under its name, even with an empty folder, ends that.

**Test.** `tests/resume/test_lost_readers.py`.

**A second stop,** found by a rehearsal of CI under load; 0.3.1 had it too. If the first stop came before the resumed script had made all
its calls, the later ones were not revoked, and stopped the next run. That stop now frees what they have lost for good, so the next run
does them anew. The test's case `before-the-later-calls` sets that order up.
