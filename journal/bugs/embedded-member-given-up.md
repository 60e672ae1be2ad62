# An embedded member was given up, and the script waited for ever

**Found by** a model-run test of the core under faults.

**It showed as** a hang, after the head had died while the disk was full for two seconds.

**Cause.** A member was restarted with no pause, and never again after its third failure. Nothing ended the script.

**Fix.** It is restarted for as long as the script lives, with pauses that grow to 2 s. The third failure is reported.

**Test.** `test_an_embedded_member_that_cannot_start_for_a_while_is_not_given_up`, in `tests/runtime/test_after_failures.py`.

**Cost.** A script whose member can never start still waits, and says why.
