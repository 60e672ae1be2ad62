# Four guards that make a right, parallel script serial

A model-run tester found them in the last hour, and reports that each script was right and parallel on 0.4.0. Each guard ended a wrong answer, so
none was undone. No fix was run. The answers are still right, or the run stops.

| Entry | Cause | Why it stays |
| --- | --- | --- |
| `load_of_one_scenario_is_serial` | A call that was sent an unsorted matrix, and left it so, counts as having read it. | Nothing records which objects a call used. Waiting for each call would be as serial. |
| `unsorted_result_starts_run_again`, in a notebook | The same guard, for a result. A cell cannot start again. | The reader did miss the sort, which can change its sums. |
| `zarr_append_into_a_chunk_is_serial` | Any change of a chunk counts. Other appends were [mended later](bugs/append-passed-for-an-overwrite.md). | To tell an append from an overwrite takes the old contents. |
| `best_of_generator_is_serial` | A key that names a global may read what a later call writes. | It may open that call's file by way of any module. |

Two forms were reported and have no entry of their own: the first with Dask's chunks, and the third with a netCDF file, which the refused
read then leaves open.
