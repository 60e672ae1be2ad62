# `pl.col(...).set_sorted()` raised `TypeError`

**Found by** a model-run tester (`polars_column_with_setters_name`).

**How it showed.** It took no task at all.

**Cause.** The script asked any callable for its `__code__`, and `pl.col` answers every name with an expression.

**Fix.** An object with a `__getattr__` is known by its class.

**Cost.** None is known.

**Test.** The case of that name in `tests/libraries/cases/tables.txt`.
