# The script's appended rows were doubled

- **Found by** a model-run test of outside reports, and the last release's notes.
- **Showed:** Rows were there twice if another job had added to the file between two runs, or after a kill between a row and its marker.
- **Cause:** The journal knew only where the file ended before the job.
- **Fix:** It also has the spans that the job's runs added, and the size at the last marker. Additions that repeat those are dropped. Jobs that append at the same time still can't be told apart.
- **Test:** `tests/files/test_appends.py` and `tests/files/test_inputs_of_a_resume.py`.
- **Cost:** A `stat` of up to 64 files at each marker that stands.
- **Rejected for those:** Dropping new rows that are already among the mixed ones. No hook sees a `write`, so a row that the other job
  wrote looks like one of this job's, and an equal row would be lost. A refusal would stop every pair of jobs that share a log.
