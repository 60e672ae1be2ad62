# The gate called `len` where a program had replaced it

**Found by** CI, at e88db417: `tests/rewriting/test_foreign.py::test_rewriting_changes_no_outcome[language]`.

**How it showed.** CPython's `test_lru_reentrancy_with_len` passed as it is, and failed when rewritten.

**Cause.** That test sets `builtins.len = lru_cache(4)(len)`. The fix for deeply nested zips made `gate._lend` end with
`len(seen)`, for any iterator that it lends. So the gate called the cached `len` on a container of its own, which has no hash.

**Fix.** 4a1437ca calls it only if there was a nested iterator to look into.

**Test.** The same one.

**Cost.** None.
