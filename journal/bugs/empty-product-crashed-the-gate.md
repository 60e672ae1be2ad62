# An empty `product` crashed the script

**Found by** CI: `tests/rewriting/test_foreign.py::test_rewriting_changes_no_outcome[language]` died of SIGSEGV in CPython's `test_product_pickling`.

**Cause.** The fix for wide zips (2986a1a2) looked through an iterator's own tuples with `map(type, ...)`. A `product` with an empty factor makes its result
tuple and never fills it, so that read a null slot.

**Fix.** Such tuples are read only through `gc.get_referents`, which leaves empty slots out.

**Test.** `empty-product-reaches-a-library` in `tests/libraries/cases/tables.txt`.
