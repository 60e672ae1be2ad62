# A job that had moved, and was then lost, met its own folder (open)

- **Found by** the promise check of 500 faults with one head, in one of the 21 jobs whose records were lost.
- **Showed** as `FileExistsError` from `os.makedirs`, when the job started again. Without the move, the folder is taken away first.
- **Cause.** Not traced. No fix has been tried.
- **Test.** `tests/open_bugs/scripts/lost_job_meets_its_folder.sh`, which is expected to fail.
