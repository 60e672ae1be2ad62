# `functools.wraps` in a task loses annotations

**Found by** a model-run tester of clients and connectors.

**How it showed.** On Python 3.14, a task wrapped a function and converted its settings by `get_type_hints`. It gave
`0.50.50.5` for 1.5.

**Cause.** `values/reach.py` sends `__annotations__`, and `wraps` now copies only `__annotate__`.

**Open.** `tests/open_bugs/scripts/wraps_in_task_loses_annotations.sh` shows it.
