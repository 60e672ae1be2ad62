# An account's share kept its results at one copy

**Found by** a model-run tester (`share_blocks_second_copies`).

**How it showed.** After a node's loss, a quarter of a stopped job's results kept one copy, though the stores had room. A second
loss cost them. `drain` never ended.

**Cause.** The fix that leaves a quarter of the room to other accounts counted repair's copies too.

**Fix.** Writes to a pack that the node has been told to hold do not count against the share.

**Cost.** After a loss, one account can have more than its share.

**Test.** `test_an_accounts_share_leaves_its_results_their_second_copies` in `tests/accounts/test_sharing.py`.
