# A partitioned Parquet data set had each row twice after a resume

- **Found by** a model-run test of the client: `parquet_partitions_doubled`.
- **Showed:** `to_parquet(folder, partition_cols=...)` added its files beside the last run's.
- **Cause:** Arrow writes on its own threads, and names files at random, so a second run replaces none.
- **Fix:** Its look at the folder under `write_dataset` counts as a change of the folder, which goes back. Once the resumed run writes there, the last run's files with random names count as overwritten.
- **Test:** `tests/resume/test_threads_and_claims.py`, with a stand-in. pandas 3.1 and PyArrow 27 were tried by hand.
- **Cost:** An old data set of up to 256 MiB is copied once. With a larger one, a resume stops at that line, unless a branch can skip it.
- **Still open:** An old folder that also holds other kinds of file, and a call with a `filesystem` of its own.
