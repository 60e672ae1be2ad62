# A task that failed inside `try` kept its inputs on full disks (open)

**Found by** a model-run review of other fixes.

**Cause.** The script keeps each error, whose traceback holds the waiting call's frames, and so its arguments.

**Tried.** Nothing, for lack of time.

**Test.** `caught_at_call_fills_stores`, an expected failure.
