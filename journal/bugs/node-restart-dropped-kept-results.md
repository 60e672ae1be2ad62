# A node's restart dropped kept results

**Found by** a model-run tester (`node_restart_drops_kept_results.sh`).

**It showed as** 12 kept results made anew, after repair had filled a small node while a large one was down.

**Cause.** The head judged the room by the live nodes, and made room on two for a job that did not exist.

**Fix.** With no job running, nothing is dropped for room while a node is away, nor for one full node. A running job that
needs the room still gets it.

**Cost.** None.

**Test.** `tests/reuse/test_keeping.py`.
