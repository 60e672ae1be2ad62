# A resume repeated the records of a handler with `delay=True` (open)

**Found by** a model-run search for the same mistake as in another bug.

**Cause.** Not traced. The file is probably opened on the thread that shows records, unseen by the hooks.

**Tried.** Nothing, for lack of time.

**Test.** `delayed_log_doubles_records`, an expected failure.
