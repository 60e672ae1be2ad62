# NumPy's functions overflowed the stack on a ragged array

**Found by.** A model-run tester, with `ragged_array_overflows_stack`.

**How it showed.** `np.concatenate` of written rows ended in a RecursionError.

**Cause.** NumPy found a stand-in inside the array, whose `__array_function__` left it there and called the function
again.

**Fix.** It syncs itself, and the items of arrays of objects.

**Test.** The case of that name in `tests/conformance/cases/gate.txt`.
