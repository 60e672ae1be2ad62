# A look at a generic method's hints crashed its task

**Found by** a model-run test on newer Pythons.

**How it showed.** `get_type_hints` of a method with type parameters ended in `AttributeError: ... '__dict__'`.

**Cause.** From Python 3.12 a `TypeVar` has room for a `__dict__`, but no such attribute.

**Fix.** Such an object counts as having no attributes of its own.

**Test.** `test_task_looks_at_the_hints_of_a_generic_method` in `tests/conformance/test_invocation.py`.

**Cost.** None.
