# An exception held copies of views and read arguments

**Found by** a model-run tester.

**How it showed.** A handler repaired `error.field`, and the state stayed as it was.

**Cause.** Only an exception's own fields were matched, and only with whole objects in written arguments.

**Fix.** All arguments are searched, for objects inside the exception's lists, tuples, dicts and the user's instances too. A
plain view of an argument's array is made anew on the script's array. Globals, and views of another class or dtype, are still
copies.

**Test.** `exception-holds-copy-of-a-view` and `exception-holds-parts-of-read-arguments` in
`tests/failing/cases/handlers.txt`.

**Cost.** A failing call walks its arguments if its exception holds any object.
