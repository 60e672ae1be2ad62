# A job that the owner has discarded is undone later

**Found by** a model-run tester of the operator's tools.

**How it showed.** After `discard --any-user`, the account had no job to list or discard. Its next run went back to the
discarded job's first files: 110, where 115 is right. The later content was saved, with a notice.

**Cause,** from reading. `discard` in `cli/job_commands.py` rightly leaves a foreign undo log alone, but the next run
does not ask the heads whether that log's job was discarded.

**Open.** `tests/open_bugs/scripts/job_discarded_by_owner_is_undone.sh` shows it.
