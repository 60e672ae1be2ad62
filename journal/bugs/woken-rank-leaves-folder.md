# A woken rank makes its lost attempt's folder again

**Found by** a model-run tester of the operator's tools.

**How it showed.** The far machine of a `nodes=2` call was paused, and the job finished on others. As its rank woke, the
lost attempt's `.tessel-JOB-nodes-*` came back in the job's folder, and stayed.

**Cause,** from reading. `make_parents` in `intercept/overlay.c` makes every missing folder above a private file, the
view's own root among them. Only the leader's node removes that folder, and it has already done so.

**Fix.** Missing parents are made only below the private tree's root.

**Test.** `tests/sites/cases/woken_rank_leaves_no_folder.sh`.
