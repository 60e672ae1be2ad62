# A plain prompt saw a future in place of `None`

**Found by** a model-run review of the documented limits.

**How it showed.** At `python -i`, `result = fit()` and then `result is None` gave `False`.

**Cause.** Python compiles what is typed there by itself, so Tessel cannot rewrite `is` and `type`.

**Fix.** A call in a typed statement with no loop waits, and gives its value. Calls in loops, functions and test modules still give futures.

**Test.** `tests/script/test_hosts.py`, the lone call at a prompt.

**Cost.** Calls that are typed one by one run one by one.
