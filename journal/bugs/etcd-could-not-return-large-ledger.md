# A large ledger could not be read from etcd 3.4.16

**Found by** a model-run tester (`etcd_cannot_return_large_ledger.sh`).

**It showed as** a resume that waited for ever.

**Cause.** That gateway sends at most 4 MiB, and a page may be 64 MB. Other scans had no limit.

**Fix.** A scan that meets that error halves its page, and reads on until it is whole. Its callers already allow for writes
between reads.

**Cost.** Some refused reads, with such a gateway only.

**Test.** `tests/cluster/test_etcd_pages.py`.
