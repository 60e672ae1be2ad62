# Tessel's look at a library counted as the task's read of the script

**Found by** a model-run tester (`comment_reruns_zarr_tasks`).

**How it showed.** After a comment was added, no call that wrote Zarr was skipped.

**Cause.** A worker called `inspect.getsource` on a library's function, and that asks for the status of every module's file.

**Fix.** It reads only that function's file.

**Cost.** None is known.

**Test.** `test_a_remark_does_not_repeat_calls_that_start_a_library`, in `tests/reuse/test_edits.py`.
