# A task's view of a tensor was a copy

**Found by** a model-run tester (`tensor_view_from_task_is_a_copy`).

**How it showed.** The view missed the script's later change.

**Cause.** Nothing follows a tensor's storage.

**Fix.** A worker looks for results that lie in an argument's memory, where either is a tensor. That is `Unfit`.

**Cost.** Such calls are not parallel, even if nothing changes the tensor later. That includes one that returns an argument's
`state_dict()`.

**Test.** The case of that name in `tests/libraries/cases/whole.txt`.
