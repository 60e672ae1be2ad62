# A loop over netCDF outputs stopped for `HDF5_PLUGIN_PATH`

**Found by** a model-run tester (`netcdf_outputs_read_in_a_loop`, `netcdf_loop_misses_plugin_path`).

**How it showed.** The whole loop ran, and the job then failed. `warming_scenarios` in `bench/loops` did too. 0.3.2 was right.

**Cause.** The first task's import of netCDF4 set the variable. The script took it on, so later calls brought it along. Yet any
later read of it was refused.

**Fix.** A call that was made after the script had the variable has not missed it.

**Cost.** None is known.

**Test.** `netcdf-outputs-read-in-a-loop` in `tests/libraries/cases/stores.txt`.
