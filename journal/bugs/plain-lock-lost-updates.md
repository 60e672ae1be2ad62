# A lock with a plain name lost updates

- **Found by** a model-run tester (`lock_with_plain_name_loses_updates`).
- **Showed** as an untracked counter of 2 for 8, with status 0.
- **Cause.** A lock was known only by its name, and one that came after an untracked write did not wait.
- **Fix.** The run stops if two tasks that may have overlapped read and changed one untracked file, and both locked one file or
  claimed one name for a time. A resume stops too.
- **Cost.** It is a refusal, after updates may have been lost.
- **Test.** `tests/undeclared/test_guards.py`.
- **Rejected.** Taking every exclusive creation for a lock as it happens: each ensemble with a `mkdir` and an untracked output
  would be serial.
- **Still missed.** A lock that guards a server.
- **Tried and undone.** Denying a connection while a known lock is held out of turn made the counter right. But a model-run tester
  found that nine members, each downloading under a lock of its own, became serial. `test_calls_that_each_connect_under_a_lock_of_their_own_run_at_once` guards that.
