# `functools.wraps` in a task lost annotations

**Found by.** A model-run tester, with `wraps_in_task_loses_annotations`.

**How it showed.** A setting stayed text, on Python 3.14.

**Cause.** `wraps` now copies `__annotate__`, and a worker set only `__annotations__`.

**Fix.** A worker sets `__annotate__`.

**Test.** `tests/script/test_newer_pythons.py`.
