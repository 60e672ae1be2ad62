# A wide gather took quadratic time

**Found by** a model-run tester (`gather_takes_quadratic_time`).

**How it showed.** One task that read 100,000 results ran for over 70 s.

**Cause.** `read_objects` searched all groups for each input.

**Fix.** It looks them up by identity.

**Cost.** None is known.

**Test.** `tests/runtime/test_wide_gather.py`.
