# A revocation left a job with one copy

**Found by** a model-run tester (`revoke_leaves_one_copy.sh`).

**It showed as** lost results, after a revocation under `--local` and the loss of one node within five minutes.

**Cause.** A branch that ends takes its local copies with it. The heads heard nothing of that, so repair waited for its
routine pass.

**Fix.** A node counts such ends in its status. A head takes each for a departure and a change of members.

**Cost.** Running jobs confirm their unrecorded copies again, as when a node leaves.

**Test.** `tests/accounts/test_begun_jobs.py`.
