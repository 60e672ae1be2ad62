# Commands took a slow head for a dead one

**Found by** a run of the suite on a busy machine.

**How it showed.** `tessel why` said "no head can list the jobs (head0: the records are out of reach: no answer)", with
the head alive. On an embedded cluster the job was left out without a word, and `tessel recover` could take a slow majority for none.

**Cause.** A head gave its records one second to list the jobs, and a sync of a busy disk can take longer.

**Fix.** A survey says how long it will wait. If no head lists the jobs in the first second, it asks again, for up to 20 s.

**Test.** `tests/cluster/test_slow_head.py`.

**Cost.** `tessel status` takes up to 23 s longer if every head hangs, though not if they are down.
