# A notebook's failed result is neither taken back nor replaced

**Found by** a model-run tester of fixes.

**How it showed.** After a loop of `state, flux = step(state)` failed, `flux` raised the error, though
docs/notebooks.md says that it gets its earlier value back. The cell `flux = 0` did not mend it. 0.4.0 does the same.
Values are also lost in loops of `p = f(q); q = f(p)`, by a task that returns its `ReadWrite` argument, and by `k =
f(3) if k else f(1)`.

**Cause,** from reading. `_unassign` in `script/salvage/stores.py` fetches the last sound version, which nothing keeps unless
the failed call took it. The failing assignment was not traced; IPython probably inspects the first name of a one-line
cell.

**Open.** `tests/open_bugs/scripts/failed_result_cannot_be_replaced.sh` shows it.
