# Code under `%prun` saw a future that a function returned

**Found by.** Reading.

**How it showed.** `%prun print(first() is None)` printed False for True.

**Cause.** A function returns futures to any frame whose globals have the gate, and such code shares the notebook's.

**Fix.** That code is listed as it starts, and gets values as a library does.

**Test.** `test_magics` in `tests/insight/test_notebook_magics.py`.
