# An error in a hook passed for the task's own

- **Found by** a reading of the code. It was listed with no test.
- **Showed** as a skipped member. An `eval` in a folder that had been removed raised `FileNotFoundError` in an audit hook.
- **Cause.** Hooks run inside the function, and whatever left that was the task's.
- **Fix.** The hooks that only watch (of `exec`, paths, statuses, imports and settings) keep their errors. The task goes on, fails
  as unfit, and runs in the script.
- **Cost.** Two more Python calls for each such event. It was not timed.
- **Test.** The last two cases of `tests/failing/cases/members.txt`.
- **Left.** Wrappers that raise for what they stand for, such as those of caches and accumulators, are not guarded. No error of
  their own has been seen.
