# An operand from a helper took `+=` over unseen

**Found by.** A model-run tester, with `accumulator_hides_helpers_class` and `helper_makes_sparse_operand`.

**How it showed.** `x += load(); return x` was refused if `load` gave a `DataArray` or a sparse matrix.

**Cause.** The search for such operands did not enter the user's functions, so the result was taken to be the array.

**Fix.** It follows what those functions return. Such a line's calls wait until one has given the array back. An operand
that the text does not show is still refused.

**Test.** The cases of those names in `tests/conformance/cases/accumulate.txt` and `tests/script/cases/written.txt`.
