# A grouped table lost its groups

**Found by** a model-run tester of everyday scripts.

**How it showed.** A task's means by group were `[2.5]`, and `[1.5, 3.5]` line by line. The status was 0.

**Cause.** A `Table`'s pickle has only its columns and `meta`. `reduce_librarys` in `values/unabridged.py` adds only
public data, and the groups are in `_groups`.

**Open.** `tests/open_bugs/scripts/grouped_table_loses_groups.py` shows it.
