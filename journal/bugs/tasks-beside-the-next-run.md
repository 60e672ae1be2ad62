# A killed script's tasks ran on beside the next run

- **Found by** a model-run test of the core, before 0.3.0 was released.
- **Showed** as rows from the old code in the new run's untracked output; and as a short result, adopted from a task that
  read a temporary file while the resumed script wrote it again.
- **Cause.** Nodes kept a lost master's tasks running for the next run to adopt. That run's script repeats the lines that,
  line by line, come before those tasks, and what tasks use in place is not tracked.
- **Fix.** A later run adopts nothing. A master whose script has gone stops its tasks, and nodes end what is left as the next
  run attaches. A script that was only paused or cut off still takes back its own.
- **Since then,** tasks that are fenced are [passed on](../adoption.md#passing-on-to-a-later-run-again).
- **Tests.** `tests/simulator/test_adoption.py`, `tests/promises/test_orphans.py`.
- **Cost.** Tasks that were running when a script died start again, as in 0.2.0. If its master died too, they run until
  the next run reaches their nodes, which may be a moment after its first lines.
