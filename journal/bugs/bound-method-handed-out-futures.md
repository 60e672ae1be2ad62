# A dict's `get` handed futures to pandas

**Found by** a model-run tester (`dicts_get_hands_futures_to_pandas`).

**How it showed.** After `column.map(scores.get)` the column held futures, so `dropna` and `describe` were wrong.

**Cause.** The search for futures in a library's arguments looked into no bound method.

**Fix.** It looks into the object of a compiled method. Futures that the script stores in a library's own containers are another
bug.

**Cost.** None is known.

**Test.** The case of that name in `tests/libraries/cases/tables.txt`.
