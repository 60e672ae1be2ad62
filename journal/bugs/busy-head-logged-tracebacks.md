# A busy head logged tracebacks as it stopped

**Found by** a model-run test of `tessel down`, and then by CI, in `test_a_busy_head_stops_quietly`.

**Cause.** A head closed its records while it still answered questions. Once that was mended, a rarer cause was left: uvloop
logs "Fatal error on SSL protocol" when it reads from a TLS connection whose peer, here etcd, has just been killed.

**Fix.** A head stops answering first, and its loop logs no error that belongs to a connection, whose owner hears of it anyway.

**Test.** `tests/cluster/test_head_stop.py`. At a load of about 100 on 32 cores it failed 7 runs of 80 without the second
half of the fix, and none of 144 with it.

**Cost.** None.
