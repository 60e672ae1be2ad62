# Renaming a folder that held a named pipe crashed

**Found by** a model-run test of the script's files.

**How it showed.** `os.rename("run", "old")` raised `shutil.Error`.

**Cause.** The folder is kept for a resume, and neither its copy, its sync nor its checksum allowed for a pipe or a socket.

**Fix.** The copy makes them anew. The sync and the checksums leave them out.

**Test.** `tests/files/test_run_folders.py`.

**Cost.** None. A folder that is put back from the ledger, on another machine, lacks its pipes.
