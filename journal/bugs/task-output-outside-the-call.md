# Text and records of a task's processes went astray

**Found by** a model-run test of users' reports.

**How it showed.** Records of a forked pool were lost, as was what joblib's kept processes printed. A task that pointed
descriptor 1 at a log did not get Python's lines there.

**Cause.** Events were kept in the child's memory. The file behind descriptor 1 was replaced while children held it.
`sys.stdout` never looked at descriptor 1.

**Fix.** Forked processes append their records to a shared file. A lock shows whether any process still holds the
output file. Each write checks where descriptor 1 leads.

**Test.** `tests/ambient/cases/streams.txt`

**Cost.** One `fstat` for each write. A kept pool's text stays in memory until its worker ends.
