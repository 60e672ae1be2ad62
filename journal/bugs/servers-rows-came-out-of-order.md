# A helper's rows came out of order

**Found by** CI, under load: `tests/files/test_late_writers.py::test_a_server_in_each_worker_keeps_a_log` got the log 0, 1, 3, 2, with status 0.
It then failed 3 of 24 runs, and 2 of 10 on `c57ca8d3`. It passed 12 of 12 on 0.4.0, which has the same code in both places.

**Causes.** There were two. Our first guess was real, but one run in six still failed after its fix.

1. A call that took under 0.2 ms was taken to have started no program, so its end waited for none. But it can wake a server that an earlier call left, whose
   write then counted for a later call.
2. A batch of retiring calls ended at one with a helper's write only if that call had used files itself. Otherwise a later call's own append was made first.

**Fix.** A worker that has a helper waits for it after every call. A batch ends before any call that follows a waiting write.

**Cost.** In a worker with a helper, the shortest calls also look into `/proc`. That was not measured.

**Tests.** `test_the_shortest_call_waits_for_the_server_that_it_has_woken` failed 6 of 6 without the first fix, and
`test_a_servers_rows_come_before_a_later_calls_that_retires_with_them` 3 of 3 without the second.
