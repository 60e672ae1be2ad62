# `drain` trusts records from a backup

**Found by** a model-run tester of the operator's tools.

**How it showed.** With the head's records from a backup, `drain` of both holders succeeded, and their disks were
retired. With the latest records back, done outputs were gone, and the job needed `--fresh`.

**Cause,** from reading. `Caretaker.on_attached` in `master/caretaker.py` does not compare the node's mark with the
ledger's length, as a master does. `Copies._drain` moves only the packs that the ledger names, and after `Vacate` the
node reports that it is empty.

**Open.** `tests/open_bugs/scripts/drain_trusts_old_records.sh` shows it.
