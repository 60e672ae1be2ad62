# A job's second copy finds an old undo log

**Found by** a model-run tester.

**How it showed.** A stopped job was copied twice or more, and `--moved-from` named a folder above the earlier places. The run
said that the undo log "is older than the job's files", and advised `--keep`, though the latest log lay beside that one. With the
last folder itself as `--moved-from`, seven copies resume.

**Cause.** Each copy leaves a store with the job's id in one root. `_find_moved` in `undo/finding.py` keeps the first by name,
with `setdefault`, before it looks for the latest.

**Fix.** It takes the latest.

**Test.** `tests/resume/cases/second_copy_finds_latest_undo_log.sh`.
