# A stopped job printed a traceback of Tessel's own

- **Found by** earlier testing, as a lead.
- **Showed:** "Exception ignored in atexit callback", ahead of the stop's message, if a task may register an exit handler.
- **Cause:** The handler that runs those waits for the tasks first, and that wait raises in a stopped job.
- **Fix:** It leaves the stop for the run's end to report.
- **Cost:** None.
- **Test:** `test_a_stop_has_no_traceback_from_tasks_exit_handlers`, in `tests/script/test_going_again.py`.
