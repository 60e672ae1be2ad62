# A log handler's `sys.exit` was reported as the master's death

- **Found by** a model-run review, as a lead.
- **Showed:** A handler that exits on a task's critical record gave status 1 and "the master process has ended".
- **Cause:** The record is handled on the thread that takes the master's messages, and `SystemExit` ended that thread.
- **Fix:** It is raised in the script at the next sync, as a handler's other exceptions are.
- **Test:** `tests/resume/test_exit_handlers.py`.
- **Cost:** None.
