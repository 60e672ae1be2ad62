# A view by `__buffer__` missed a task's write

**Found by.** A model-run tester, with `view_by_buffer_method_is_stale`.

**How it showed.** `[0. 0.]` for `[1. 1.]`.

**Cause.** Such a view's base is the object, and not the array whose memory it has.

**Fix.** A call that writes an object with that method waits, so such calls run one after another.

**Test.** `tests/script/test_newer_pythons.py`.
