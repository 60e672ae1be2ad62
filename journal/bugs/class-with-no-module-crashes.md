# A class with no module crashed every call

**Found by** a model-run tester of everyday scripts.

**How it showed.** After `y = sympy.Function("y")` and `y(t)` in the script, a call of any task raised `'NoneType'
object has no attribute 'startswith'`.

**Cause.** `_has_copies` in `values/identity.py` takes `__module__` for a string. It runs for each `id`, also that in
`look` of `script/ambient/installed/subclasses.py`.

**Open.** `tests/open_bugs/scripts/class_with_no_module_crashes.py` shows it.
