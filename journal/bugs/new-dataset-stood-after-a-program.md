# A new data set stayed on a resume, if any program followed

- **Found by** a model-run test of the client: `program_keeps_new_dataset` and `program_keeps_new_zarr_store`.
- **Showed:** A new netCDF file got its records twice, and a plain `to_zarr` raised on each resume.
- **Cause:** Any program let new paths stand, since the script might skip programs by them.
- **Tried and undone:** A path that the script never looked for still went back, if no branch could skip the program and that left
  the path alone. A model-run review found a loss: the script filled a new archive from `raw/*`, a program removed those, and the resume
  made the archive again, empty. A program's removals can be out of sight, so no narrower form was safe.
- **Test:** Both scripts are expected failures. `test_a_new_archive_keeps_parts_that_a_program_removed`, in
  `tests/resume/test_spent_inputs.py`, holds the loss.
