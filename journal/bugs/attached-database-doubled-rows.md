# A resume added rows again to an attached database

- **Found by** a model-run test of the client's resumes: `attached_database_doubles_rows`.
- **Cause:** Attached databases were found in the script's text. SQLite's own opening was reported, but as it may create the file, it
  did not count as a read.
- **Fix:** Such an opening of a file that has SQLite's header counts as a connection.
- **Test:** `tests/resume/test_unseen_writers.py`.
- **Cost:** A copy of each attached database, as of one that is connected to.
- **Still open:** A Python with SQLite linked into the interpreter, whose openings are not reported.
