# A caught error came back out of its accumulator

**Found by** a model-run test of the core.

**How it showed.** A task added to an `Accumulate` and then raised. A `try` straight around the call caught that, but the next
sync of the accumulator raised it again, and ended the run.

**Cause.** The replay read the failed call's log, and failed with it.

**Fix.** `Replays.mend` submits that replay again, with the log as the call had left it.

**Cost.** Each such failure keeps one version of the accumulator stored until the job ends.

**Test.** `tests/failing/test_caught_updates.py`.
