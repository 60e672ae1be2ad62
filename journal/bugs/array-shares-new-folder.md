# Jobs cannot share a new `WriteDir`

**Found by** a model-run tester of clients and connectors.

**How it showed.** Tasks of a batch array each wrote their own file in one new `WriteDir`. All but the first stopped,
with no line named.

**Cause.** `Disk.put` refuses a new path that has appeared since the call, and does not merge two folders.

**Open.** `tests/open_bugs/scripts/array_shares_new_folder.sh` shows it.
