# A read-only view in an exception came back writeable

**Found by** a model-run tester, in the fix of [copies in exceptions](exception-held-copies-of-arguments.md).

**How it showed.** A task raised with `grid.diagonal()`, and the handler could write through it.

**Cause.** The view is made anew on the script's array, and took that array's flag.

**Fix.** It takes the flag of the view that was raised.

**Test.** `exception-holds-a-read-only-view` in `tests/failing/cases/handlers.txt`.

**Cost.** None.
