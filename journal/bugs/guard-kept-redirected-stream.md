# A guard kept a redirected stream alive

**Found by** `test_ctrl_c_is_not_lost[Redirect.__del__]`, which is also its test.

**Cause.** The new guard on `sys.stdout` held the stream's stand-in. So the end of a `redirect_stdout` block did not wait for its tasks' output.

**Fix.** The guard keeps only whether the stream is redirected.
