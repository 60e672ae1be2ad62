# An adopted task's waiting thread was lost

**Found by** a model-run tester of the core.

**It showed as** a missing row, with status 0. The task had ended while its script was paused, and had left a thread waiting.

**Cause.** A session's workers end with it. The word that one had a helper went to the dead connection, and the next session adopted
the outcome without it.

**Fix.** A node offers nothing of a job once that session's workers have had a user's helper. The tasks run again.

**Cost.** So do the job's other tasks on that node, after such a break.

**Test.** `tests/sites/cases/adopted_task_keeps_its_helper.sh`.
