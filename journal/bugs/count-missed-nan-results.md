# `count(np.nan)` missed results

**Found by.** A model-run tester, with `count_misses_nan_results`.

**How it showed.** 0 for 1. So did `index`, `in d.values()`, `get` and `==` of dicts.

**Cause.** Containers try identity before `==`, and a future is not its value.

**Fix.** The gate gives every `==` values, so only containers ask a future, and it answers by its value's identity
first.

**Test.** The case of that name in `tests/conformance/cases/gate.txt`, with `nan-result-is-itself-in-any-container`.
