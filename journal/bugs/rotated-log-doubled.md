# A resume repeated the records that a handler had rotated away

- **Found by** a model-run test of the client's resumes: `rotated_log_doubles_records`.
- **Cause:** A resume cuts a log back to where the job found its end. Handlers rotate on any thread with the hooks off, so the records
  in the backups stayed.
- **Fix:** Each rotation notes the file that it moves. Before the cut, the parts are joined, and older backups get their names back.
- **Test:** `tests/resume/test_unseen_writers.py`.
- **Cost:** A copy of the job's part of the log on a resume. The last run's log is saved. New journal lines, `rotated` and `unrotated`.
- **Rejected:** An original for each backup. A log that another job shares would then stop a resume.
- **Still open:** A handler that compresses its backups, or opens its file late (`delay=True`).
