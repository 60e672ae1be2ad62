# A class with no module crashed any call

**Found by** a model-run tester (`sympy_function_crashes_any_call`).

**How it showed.** An `AttributeError`, once SymPy's `Function('y')(t)` existed.

**Cause.** Its `__module__` is `None`, and was taken for a string.

**Fix.** It is made one first.

**Cost.** None is known.

**Test.** `class-has-no-module`, in `tests/libraries/cases/whole.txt`.
