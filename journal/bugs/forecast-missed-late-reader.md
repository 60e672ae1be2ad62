# A dry run counted the reader of a changed result as skipped

**Found by** a failure of `test_a_stopped_job_is_left_as_it_was_and_then_resumes_as_foreseen` in a full run of the suite.

**It showed as** a forecast with too few calls that depend on one that runs again.

**Cause.** A call that was taken back took only the readers that had been submitted by then.

**Fix.** Later readers are checked as they are submitted.

**Cost.** None.

**Test.** `test_a_barrier_after_calls_whose_input_has_changed_is_passed`, in `tests/logbook/test_dry_run.py`.
