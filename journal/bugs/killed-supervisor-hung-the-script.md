# An embedded job hung when its supervisor was killed

**Found by** a model-run check of clients' records.

**How it showed.** All members ended, and the script waited for ever.

**Cause.** Nothing watched the supervisor.

**Fix.** A thread of the script starts it again.

**Test.** `tests/cluster/test_supervisor.py`.

**Cost.** One idle thread.
