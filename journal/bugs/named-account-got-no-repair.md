# An account that got a login name got no repair

**Found by** a model-run tester (`named_account_gets_no_repair.sh`).

**It showed as** a lost result after two losses of disks, with no repair between.

**Cause.** The check that a name and a number agree refused an account that had been admitted by its number.

**Fix.** Such an account is that number, whatever a machine calls it.

**Cost.** Nodes no longer notice if that number is someone else's on their machine. The manual already requires one number
for each account on all of them.

**Test.** `tests/accounts/test_revocation.py`.
