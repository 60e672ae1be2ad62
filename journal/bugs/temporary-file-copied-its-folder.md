# A temporary file made the script copy all of `TMPDIR`

**Found by** the test suite, after the change that keeps originals of what the script overwrites.

**How it showed.** `tempfile.TemporaryFile()` took minutes, or failed on a pipe in that folder.

**Cause.** Python reports it as an open of the folder for writing, and the folder was kept as an original.

**Fix.** Such an open of a folder changes nothing, and is passed over.

**Test.** `tests/files/test_temporary_files.py`.

**Cost.** One `stat` for each open for writing.
