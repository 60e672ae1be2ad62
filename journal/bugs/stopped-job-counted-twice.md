# After a restart, a stopped job counted twice against `--store-size`

**Found by** a model-run test of third copies.

**It showed as** 48 MB in `status` for a stopped job of 24 MB. Other jobs had that much less room until it was resumed or discarded.

**Cause.** A restarted node counts its packs' files as a whole until a master says what is live. A caretaker may not say that, but
each extent that it had checked was counted again.

**Fix.** An extent that is found in those files comes off their count.

**Test.** `test_a_stopped_job_counts_once_against_the_stores_after_a_restart`, in `tests/cluster/test_third_copies.py`.

**Cost.** None.
