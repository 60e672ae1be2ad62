# A decorator missed a task's error

**Found by** a model-run test of error handling.

**How it showed.** A function under a library's `@retry`, or under a context manager used as a decorator, called a task
that failed. The run ended with that error. So it did under `with quiet:`, where `quiet = suppress(...)`.

**Cause.** The call did not wait, since no `try` of the user's was around it.

**Fix.** Decorators count as a `with` does, and a variable counts as the call that made it.

**Test.** `context-manager-catches-as-a-decorator` and the next two in `tests/script/cases/side_effects.txt`.

**Cost.** Such a call waits. A library's decorator is known only by its name.

**Rejected.** Waiting under any library's `try`. Thread pools and command-line wrappers have one.
