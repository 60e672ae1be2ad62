# One account's job stopped everyone else's

**Found by** a model-run tester (`one_account_stops_others_jobs.sh`).

**It showed as** a stop for full stores in a job of 8 MB, after an account's job had filled stores of 60 MB.

**Cause.** Only a sixteenth of a store was kept from the largest job, and accounts had no share.

**Fix.** A branch leaves a quarter of the room that the others have left outside the reserve. Equal fixed shares would stop
one account's job on an otherwise empty cluster. An account can take its own branch over, so only a file system's quota holds
against malice.

**Cost.** An account alone on a cluster can store about a fifth less.

**Test.** `tests/accounts/test_sharing.py`.
