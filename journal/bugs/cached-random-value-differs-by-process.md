# A cached random value differs from process to process

**Found by** a model-run tester.

**How it showed.** A function under `functools.cache` drew random weights or a `uuid4`, and tasks called it first. Line by line
there is one value. Five calls saw five, and the script yet another, with status 0 and no notice. `--check` finds it. If the
script calls the function first, all agree.

**Cause.** Each process fills its own cache. Two fills of a `cached_property` are compared, and stop the job if they differ (see
[first fills](../first-fills.md)). Those of a cache evidently are not; the code was not traced.

**Open.** `tests/open_bugs/scripts/cached_random_value_differs_by_process.py` shows it.
