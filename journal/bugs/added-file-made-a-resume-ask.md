# A file that was added to a job's folder made its resume ask

- **Found by** a model-run tester (`file_added_to_jobs_folder`).
- **Showed** as a question about a note or a `.DS_Store`.
- **Cause.** To keep the file is to keep its folder, and a script may do something only if that is missing.
- **Fix.** It stays unasked if the script made each such folder with `exist_ok=True`, and the run never tested for, listed,
  declared or moved it.
- **Cost.** One line in the store for each such folder, and one record for each new folder that a first run lists.
- **Test.** `tests/resume/test_added_files.py`.
- **Left.** All other folders; the open bug of that name shows it. Taking the file away until the job ends was rejected: it may be
  an input that a later line wants.
