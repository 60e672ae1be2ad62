# `except Exception` dropped a call whose value could not travel

**Found by** a model-run test of error handling.

**How it showed.** A loop that skips failed members skipped a sound one, and ended with status 0.

**Cause.** `CannotTravel` is a `TypeError`, and line by line it is never raised.

**Fix.** If a handler of the script's would go on after it without naming it, or `TypeError` alone, the run stops and says so.

**Test.** `handler-would-drop-a-call-whose-argument-cannot-travel` and the next three in
`tests/script/cases/side_effects.txt`.

**Cost.** A script that falls back on plain code in such a handler must name `tessel.CannotTravel`. A context manager or
a library can still swallow it.
