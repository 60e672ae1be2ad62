# A discarded job was still undone if a new folder had its path

- **Found by** a model-run tester. 0.4.0 has it too.
- **Showed:** After `mv run run.old; mkdir run; tessel discard`, the next run in `run.old` undid the job's files, with status 0.
- **Cause:** The discard searched for the log, and left word of itself, only if the old path was no folder.
- **Fix:** It does both whenever the log at that path is not the job's.
- **Cost:** That search, and an empty file under `TESSEL_HOME/discarded`, for a job whose log is gone or taken over.
- **Test:** `tests/resume/cases/discarded_job_is_not_undone_if_its_path_is_reused.sh`.
