# The early notice of a failure named an error that line by line never comes

**Found by** CI, now and then: `tests/runtime/test_summing.py::test_failures_of_parts_count_as_one_that_of_the_earliest_call`.

**How it showed.** A large accumulator is summed in parts, and two calls' updates failed, in different parts. The run ended
with the earlier error, rightly. But standard error also had `tessel.replay_rows (script.py:17) raised FloatingPointError:
invalid value`, which is the later one.

**Cause.** Once a run is two seconds old, progress tells of each failure as it happens. It did so for each part. The test's run
is usually over sooner, but not on a busy machine. The second go that such an error now starts was suspected, and is not the
cause: the notice comes before it.

**Fix.** For a part, the notice says only that it failed. The error is named when the earliest is known.

**Test.** `tests/insight/test_progress.py::test_an_error_in_a_part_of_a_sum_is_not_named_before_the_earliest_is_known` keeps
the run open until the notice has come.

**Cost.** The text of such an error is seen only at the next sync, or at the end.
