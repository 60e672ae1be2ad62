# A cut between a call's nodes hung the call

**Found by** a model-run tester (`cut_between_ranks_hangs_call.sh`).

**It showed as** a call that was still running after 120 s, with no notice.

**Cause.** The line between the hub and an assistant had no keepalive, and nothing else noticed the cut.

**Fix.** The kernel ends a line that has been cut for 15 s, and the call runs again. The tester's job then ended in 29 s.

**Cost.** A cut of 15 s costs an attempt. The next one may be placed on the same nodes.

**Test.** `tests/sites/test_rank_lines.py` checks the line's settings. No test makes the cut.
