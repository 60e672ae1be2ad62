# A refused script waited for ever for its own helper

- **Found by** a model-run tester, with a `multiprocessing` child. A thread does the same, and 0.4.0 too.
- **Showed:** No message, and no end.
- **Cause:** Python joins threads and children that are no daemons, before Tessel reports. The line that would have told them to end comes after the call that was refused.
- **Fix:** If Tessel's own refusal or stop has ended the script, they are not joined. The run stops, since they may be in the middle of anything, and the children are killed. With `--undo` the call then runs in the script.
- **Cost:** A script with such a helper that would have ended by itself stops once, where it went again. A pool whose task waits for a later line is still waited for.
- **Test:** `test_a_helper_that_waits_for_a_later_line_is_not_waited_for`, in `tests/script/test_going_again.py`.
- **Since:** A tester's `Manager()` counted as such a child. The finalizers that end it now run first. A thread that would soon end
  stopped the run too, where `c57ca8d3` went again. Only a timer can tell, so threads now get 5 s. That decides between going again and a stop, and never an answer.
