# An undefined annotation crashed a call on Python 3.14

**Found by** a model-run tester.

**How it showed.** A `NameError` for a type that is imported only under `TYPE_CHECKING`.

**Cause.** One of two places that take a signature evaluated its annotations.

**Fix.** Both use `values/signatures.py`.

**Test.** `undefined` in `tests/script/test_newer_pythons.py`.

**Cost.** None.
