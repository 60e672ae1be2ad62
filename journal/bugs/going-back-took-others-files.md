# A task's failure deleted other people's files

- **Found by** a model-run tester: `failed_task_deletes_other_jobs_output`, `failed_task_deletes_users_edit`.
- **Showed:** The script made a folder after a slow call. Another job finished into it, the task failed, and all in the folder went. So did a user's edit.
- **Cause:** Going back to a call made no search for strangers, as a resume does.
- **Fix:** It asks the observer about each path, and the kernel about open files. Others' paths stay, and are named.
- **Cost:** Such a path keeps the script's later change too, and the resume asks about it.
- **Test:** `tests/undo/test_nothing_is_lost.py`.
