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
- **Still missed.** A lock that guards a server. Caches of downloads take such locks, and are right without them.
