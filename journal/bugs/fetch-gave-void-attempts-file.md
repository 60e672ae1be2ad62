# `fetch` gave a void attempt's file as finished

**Found by** a model-run tester (`fetch_gives_void_attempts_file.sh`).

**It showed as** a file with `old` in it, where the run left `new`.

**Cause.** `fetch` took any done attempt, though the undeclared reads behind it had not been checked.

**Fix.** It says that the call may run again. A refusal would end `fetch` for every task that reads an undeclared file, since
those are checked only in their turn.

**Cost.** None.

**Test.** `tests/insight/test_peeking.py`.
