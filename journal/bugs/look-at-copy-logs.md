# A look at a copy left log records

**Found by** a model-run tester of everyday scripts.

**How it showed.** Standard output had four more lines than line by line, from astropy's logger.

**Cause.** `ambient/installed/wholeness.py` copies the uncertainty alone, whose weak reference to its frame then dies,
and reads its properties. `_reading` silences warnings, but not logging.

**Open.** `tests/open_bugs/scripts/look_at_copy_logs.py` shows it.
