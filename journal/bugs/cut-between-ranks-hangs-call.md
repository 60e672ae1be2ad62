# A cut between a call's nodes hangs it

**Found by** a model-run tester of the operator's tools.

**How it showed.** The far node of a `nodes=2` call lost its links to both other nodes, and still reached the script.
The call was still running after 120 s, with no notice. `why` blamed too few tasks.

**Cause,** from reading. The `Link` between hub and assistant in `worker/ranks/links.py` has no heartbeat. No transfer
fails meanwhile, so the master does not learn of the cut.

**Open.** `tests/open_bugs/scripts/cut_between_ranks_hangs_call.sh` shows it.
