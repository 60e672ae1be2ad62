# An append to a Zarr store passed for an overwrite

- **Found by** a model-run tester. `c57ca8d3` ran it in parallel.
- **Showed:** Calls got a lazy dataset, and the script appended to its store. The run started again with all calls in the script.
- **Cause:** Any change of the array's folder counted, and an append replaces the metadata there.
- **Fix:** Each chunk is stamped as a call first gets the array. If the folder changes and no such chunk has, the array reads as before, since its copies carry their metadata.
- **Rejected:** Comparing the chunks' times with the clock, which needs no stamps. That misses a removed chunk, and trusts a file server's clock.
- **Cost:** Up to 1,024 `stat` calls for each array, at first and after each append. Larger arrays, Zarr 2, and an append that fills up a chunk are refused as before.
- **Test:** `zarr-append-beside-read-dataset` and `zarr-append-hides-no-removed-chunk`.
