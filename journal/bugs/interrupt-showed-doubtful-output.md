# An interrupt showed doubtful output

**Found by** a developer.

**How it showed.** By reading: Ctrl-C showed a sum that was withheld, and that the run would have refused.

**Cause.** Closing the output always dropped the doubt.

**Fix.** A run that is cut short keeps it.

**Cost.** None is known.

**Test.** `test_a_doubtful_sum_is_never_printed`.
