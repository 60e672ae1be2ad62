# A numbered account that gets a name gets no repair

**Found by** a model-run tester of the operator's tools.

**How it showed.** An account was admitted by number, and then got a login name. Its stopped job had no repair after a
disk's loss, and a second loss cost a done result. `status` showed no problem. In another run, `drain` of a live node
made no progress in 40 s.

**Cause,** from reading. `_other_ids` in `launch/accounts.py` refuses the name that differs, so each caretaker ends with
a traceback, in the head's log alone.

**Open.** `tests/open_bugs/scripts/named_account_gets_no_repair.sh` shows it.
