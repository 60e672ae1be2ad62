# A job started again under a new credential

**Found by** a model-run tester (`admitted_after_upgrade_starts_job_again.sh`, `readmitted_account_starts_job_again.sh`).

**It showed as** other values and no notice, after a move from the key to a credential, or from `--as-owner` to the user's
own account.

**Cause.** A job's name is kept under its account's tag, which changes with the terms of admission.

**Fix.** A head refuses a new job while the same person has that command unfinished in that folder on other terms. A refusal
in `admit` would have kept someone out over a job that they no longer want.

**Cost.** The job cannot move to the new terms. An account with no login name here, or one that acts as the owner, is
believed about its login name. So it can learn whether the key's holder has a job with a given command and folder.

**Test.** `tests/accounts/test_begun_jobs.py`.
