# An exception held a copy of a global

**Found by** a model-run tester (`exception_holds_copy_of_a_global`).

**How it showed.** A task raised `ValueError(settings)`. The handler changed `error.args[0]`, and `settings` stayed as it was.

**Cause.** An exception's parts were matched only with the call's arguments.

**Fix.** The globals, closure variables and class attributes that came with the call are matched in the same way, by their places.

**Test.** `exception-holds-a-global` in `tests/failing/cases/handlers.txt`.

**Cost.** A failing call walks those too, if its exception holds any object.

**Still open.** Views of another class or dtype: `exception_holds_copy_of_a_masked_view`. A model-run tester then found that only the first closure of
a function is covered: `exception_holds_copy_of_second_closure`. No fix for either was run.
