# Two times no longer shared their zone

**Found by** a model-run tester of everyday scripts.

**How it showed.** A task's `end - start` was 4343 hours, and 4344 line by line. The status was 0.

**Cause.** `CONSTANT_TYPES` in `values/encoder.py` holds that nothing depends on the identity of a `tzinfo`, so each
time has its own copy. But `datetime` tests it with `is` when it subtracts or compares.

**Open.** `tests/open_bugs/scripts/dateutil_zone_is_a_copy.py` shows it.
