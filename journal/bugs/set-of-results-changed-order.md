# A set of results had another order

**Found by.** A model-run tester, with `set_of_results_changes_order`.

**How it showed.** The order and the sum of a set of floats differed.

**Cause.** A sync put the values in by filling the set again.

**Fix.** `add`, displays and comprehensions get values. They waited for the hash already.

**Test.** The case of that name in `tests/conformance/cases/gate.txt`, with `sets-of-results-in-other-forms`.
