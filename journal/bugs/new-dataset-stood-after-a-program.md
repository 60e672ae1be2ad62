# A new data set stayed on a resume, if any program followed

- **Found by** a model-run test of the client: `program_keeps_new_dataset` and `program_keeps_new_zarr_store`.
- **Showed:** A new netCDF file got its records twice, and a plain `to_zarr` raised on each resume.
- **Cause:** Any program let new paths stand, since the script might skip programs by them.
- **Fix:** A path that the script never looked for still goes back, if no branch can skip the program and that leaves the path alone.
- **Test:** `tests/resume/test_unseen_writers.py`.
- **Cost:** None.
- **Still open:** A program that changes the path or may be skipped, one in the background, and any connection.
