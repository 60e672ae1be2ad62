# The owner's jobs took the room that accounts need

**Found by** a model-run review of the code.

**It showed as** an account's 8 MB job that stopped, after the owner's had filled stores of 60 MB.

**Cause.** Only branches left a quarter of the room to others.

**Fix.** The node's own store does too, while any account is admitted.

**Cost.** The owner's jobs then get three quarters of the room.

**Test.** `test_the_owner_leaves_room_while_an_account_is_admitted`, in `tests/accounts/test_sharing.py`. The whole case, which
takes 67 s, failed without the fix and passed with it.
