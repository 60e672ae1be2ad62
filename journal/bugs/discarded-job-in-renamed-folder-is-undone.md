# A job that is discarded after its folder's renaming is undone later

**Found by** a model-run tester of the operator's tools.

**How it showed.** `discard`, run in the renamed folder, removed the job and exited with 0. It said that the undo log
stays, and to give the command again, though the job was gone. The next run went back to that job's first files: 110,
where 115 is right.

**Cause,** from reading. `discard` in `cli/job_commands.py` looks for the log at the folder's recorded path, and only
after it has removed the job. A run finds it by the folder's identity.

**Open.** `tests/open_bugs/scripts/discarded_job_in_renamed_folder_is_undone.sh` shows it.
