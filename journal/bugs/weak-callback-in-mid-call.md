# A weak reference's callback ran in the middle of a call

**Found by** a model-run tester.

**How it showed.** Its change to a dict that the call wrote was lost.

**Cause.** The call collects garbage after its snapshot, to learn whether a view of the dict is alive. A callback cannot be
put off as a `__del__` is.

**Fix.** The written objects are compared before and after that collection, and a change is `Unfit`.

**Test.** `weak-callback-in-mid-call` in `tests/conformance/cases/finalizers.txt`.

**Cost.** Two hashes of the written objects, in a call that has to ask twice.
