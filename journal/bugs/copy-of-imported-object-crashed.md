# A task that named mpmath's `e` crashed

**Found by** a model-run tester.

**How it showed.** A `TypeError` from `copyreg` at the call.

**Cause.** The script copies a library's imported objects to see whether a task changes them, and this one's pickle does not
load.

**Fix.** Such an object is left out of that comparison. A worker that cannot load it keeps the line in the script.

**Test.** `imported-constant-cannot-be-copied` in `tests/libraries/cases/whole.txt`.

**Cost.** Its calls run in the script.
