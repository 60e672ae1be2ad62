# Reading a FITS table's column was refused

**Found by** a model-run tester of everyday scripts.

**How it showed.** The task was said to have changed its argument, at `._converted['good']`.

**Cause.** A `FITS_rec` keeps each column that it has converted, and `values/compare.py` does not take that for a cache.

**Open.** `tests/open_bugs/scripts/fits_column_is_said_to_change.py` shows it.
