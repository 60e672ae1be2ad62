# An exception held a copy of a written argument

**Found by** a model-run tester (`exception_has_copy_of_argument`).

**How it showed.** A handler's repair of `error.field` was lost: 10000 for 10.

**Cause.** An exception is encoded apart from the call's outputs.

**Fix.** The worker notes which of its attributes and `args` are parts of written arguments. A call that raises at its line puts
the script's own in their place. Views, read arguments and parts nested deeper in the exception are still copies.

**Cost.** None is known.

**Test.** Two cases in `tests/values/cases/objects.txt`.
