# A wrong line was printed before the stop for a result of 0.1.0

**Found by** a model-run test of the operator's tools.

**How it showed.** A task of 0.1.0 had returned part of its argument. After the upgrade the script printed a wrong line,
and only then stopped.

**Cause.** The report stops the job, but a sync neither waited for it nor looked at the stop once it had its value.

**Fix.** A sync of a version from before 0.3 waits for the reports up to it, and raises the stop. It stays a refusal, as
on 0.1.0.

**Test.** `tests/resume/test_older_results.py`.

**Cost.** In such a job, that sync also waits for earlier tasks that the old release left undone.
