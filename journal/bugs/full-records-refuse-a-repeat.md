# Full records refused an entry that they had taken

**Found by** a run of the suite on a busy machine.

**How it showed.** `test_full_records_hold_appends_back_until_a_job_is_discarded` hung on the entry that filled the records.
The ledger had it, and the client was told to make room. A job would wait likewise, with its tasks done and not shown.

**Cause.** etcd had applied the write and its answer was lost, so the client sent it again. By then the heads held writes
back, and did so before they compared anything. Only the comparison reveals a repeat.

**Fix.** A commit that is held back is still compared, and is refused only if it would have been made.

**Test.** `tests/cluster/test_full_records.py`.

**Cost.** One read of etcd for each refused write.
