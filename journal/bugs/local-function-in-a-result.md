# A result that held a local function could not be read

**Found by** a model-run tester (`result_holds_local_function`).

**How it showed.** The reading task failed with a `LookupError`.

**Cause.** A function was sent to later readers only if a task passed it on by a global name.

**Fix.** A closure's variable counts too.

**Cost.** None is known.

**Test.** The case of that name in `tests/values/cases/objects.txt`.
