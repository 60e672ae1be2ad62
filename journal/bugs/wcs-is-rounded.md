# A WCS was rounded on its way to a task

**Found by** a model-run tester of everyday scripts.

**How it showed.** A right ascension was 150.12133103396954, and 150.12133103396621 line by line. The status was 0.

**Cause.** Its pickle is a FITS header with 14 digits. `ambient/installed/wholeness.py` compares only plain properties
of the object itself, and these numbers are arrays of its part `wcs`.

**Open.** `tests/open_bugs/scripts/wcs_is_rounded.py` shows it.
