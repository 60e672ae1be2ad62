# Recovered heads started an account's job again

**Found by** a model-run tester (`recovered_heads_restart_accounts_job.sh`).

**It showed as** other values from a script that was waiting while `recover --from` was given.

**Cause.** A node named an account's jobs only once its branch had started, and that needs the heads' records. So the first
check found nothing.

**Fix.** The node lists the names of those folders itself, until the branch reports.

**Cost.** None.

**Test.** `tests/accounts/test_begun_jobs.py`.
