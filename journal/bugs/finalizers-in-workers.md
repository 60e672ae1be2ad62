# `__del__` ran for a worker's copy, and not for a task's own variable

- **Found by** a model-run review of the code.
- **Showed** as the script's folder removed in mid-run, and as empty or missing outputs.
- **Cause.** A finalizer ran if a frame of the user's was on the stack. A copy in a cycle dies under any later task's
  frame, and a task's variables die after its frame has gone.
- **Fix.** The time decides. Garbage is collected before the function and after it, and finalizers run only in between.
- **Test.** `tests/conformance/cases/finalizers.txt`.
- **Cost.** Two or more full collections a call, for tasks that can reach a class of the user's with a `__del__`.
